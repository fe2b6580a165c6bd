// An extraction writes only the paths that assign_paths gives, so none may leave the output.
#include "maintenance/dump_tree.h"

#include "support/proto_text.h"
#include "support/testing.h"

namespace cellfs::maintenance {
namespace {

Result<DumpTree> read_tree(const std::vector<std::string>& records) {
  stream::Encoder encoder;
  for (const std::string& text : records) encoder.add_record(parse_text<pb::StreamRecord>(text));
  encoder.add_trailer();
  const std::optional<std::string> bytes = encoder.take_bytes();
  const auto open_source = [&] {
    return stream::decode_chunks([chunk = bytes]() mutable -> Result<std::optional<std::string>> {
      return std::exchange(chunk, std::nullopt);
    });
  };
  return read_dump_tree(open_source, "/");
}

std::string make_inode(int inode, std::string_view type) {
  return fmt::format("inode {{attributes {{inode: {} type: FILE_TYPE_{}}}}}", inode, type);
}

TEST(DumpTreeTest, RefusesNamesThatAreNoSingleComponent) {
  const auto read_name = [](std::string_view name) {
    return read_tree({"header {}", make_inode(1, "DIRECTORY"),
                      fmt::format("entry {{name: '{}' inode: 2}}", name),
                      make_inode(2, "REGULAR")});
  };
  EXPECT_TRUE(read_name("file"));
  for (const char* name : {"", ".", "..", "../file", "/file", "..\\000"})
    EXPECT_FALSE(read_name(name)) << name;
}

TEST(DumpTreeTest, AssignsNoPathBelowADirectoryThatIsRepeatedAsASymlink) {
  DumpTree tree = get_value(read_tree({"header {is_unordered: true}", make_inode(1, "DIRECTORY"),
                                       "entry {name: 'link' inode: 2}", make_inode(2, "DIRECTORY"),
                                       "entry {name: 'file' inode: 3}", make_inode(2, "SYMLINK"),
                                       make_inode(3, "REGULAR")}));
  assign_paths(tree, 1, "output");
  EXPECT_EQ(tree[2].paths, std::vector<std::string>{"output/link"});
  EXPECT_TRUE(tree[3].paths.empty());
}

}  // namespace
}  // namespace cellfs::maintenance
