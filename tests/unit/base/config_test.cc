#include "base/config.h"

#include "base/units.h"
#include "support/testing.h"

namespace cellfs {
namespace {

using ::testing::HasSubstr;

class ConfigTest : public ::testing::Test {
 protected:
  Result<ConfigTable> load_text(std::string_view text) {
    const Path path = directory_.get_path() / "test.toml";
    TRY(write_file_atomically(path, text));
    return ConfigTable::load_file(path);
  }

  TemporaryDirectory directory_;
};

TEST_F(ConfigTest, ReadsFileWithByteOrderMarkAndCrlf) {
  const auto root = get_value(load_text("\xEF\xBB\xBF[a]\r\nsize = \"2k\"\r\npath = \"x\"\r\n"));
  const ConfigTable table = root.get_table("a");
  EXPECT_EQ(table.get_size("size"), 2048U);
  EXPECT_EQ(table.get_path("path"), directory_.get_path() / "x");
  EXPECT_EQ(table.get_duration("timeout", 3s), 3s);
  EXPECT_OK(table.check_keys());
}

TEST_F(ConfigTest, NamesFileLineAndKeyOfValueOutOfRange) {
  const ConfigTable table = get_value(load_text("[a]\n\ncount = 11\n")).get_table("a");
  table.get_integer("count", 1, 10);
  EXPECT_THAT(table.check_keys().error().message,
              HasSubstr("test.toml:3: a.count: expected an integer from 1 to 10"));
}

TEST_F(ConfigTest, RejectsUnknownKey) {
  EXPECT_THAT(get_value(load_text("cuont = 1")).check_keys().error().message,
              HasSubstr("test.toml:1: cuont: unknown key"));
}

TEST_F(ConfigTest, NamesLineOfSyntaxError) {
  EXPECT_THAT(load_text("a = 1\nb = \n").error().message, HasSubstr("test.toml:2:"));
}

TEST(UnitsTest, ParsesSizesAndDurations) {
  EXPECT_EQ(get_value(parse_size(" 1.5 GiB ")), 3U << 29);
  EXPECT_EQ(get_value(parse_duration("250ms")), 250ms);
  for (const char* text : {"", "-1", "G", "1X", "1,5G", "nan", "99999999P", "500", "1.000M"}) {
    EXPECT_EQ(get_error_code(parse_size(text)), ErrorCode::kInvalidArgument) << text;
  }
  EXPECT_EQ(get_value(parse_size("0")), 0U);
  EXPECT_EQ(get_value(parse_size("0.125K")), 128U);
  EXPECT_EQ(get_value(parse_duration("5m")), 5min);
  EXPECT_EQ(get_value(parse_retention("5min")), 5min);
  EXPECT_EQ(get_value(parse_timeout("1.125")), 1125ms);
  EXPECT_EQ(get_value(parse_timeout("2m")), 2min);
}

}  // namespace
}  // namespace cellfs
