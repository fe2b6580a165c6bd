#include "fileserver/boot_record.h"

#include <sched.h>
#include <sys/mount.h>

#include <thread>

#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

TEST(BootRecordTest, RestartOfAContainerIsNoReboot) {
  const TemporaryDirectory directory;
  const auto replace_file = [&](const Path& target, const std::string& line) {
    const Path source = directory.get_path() / line;
    return write_file_atomically(source, line + "\n") &&
           mount(source.c_str(), target.c_str(), nullptr, MS_BIND, nullptr) == 0;
  };
  // The mount namespace ends with the thread.
  const std::jthread container([&] {
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        !replace_file("/etc/machine-id", std::string(32, 'a'))) {
      GTEST_SKIP() << "needs a mount namespace and /etc/machine-id";
    }
    for (const char digit : {'1', '2'}) {
      ASSERT_TRUE(replace_file("/proc/sys/kernel/random/boot_id", std::string(36, digit)));
      EXPECT_FALSE(get_value(exchange_boot_record(directory.get_path())));
    }
  });
}

}  // namespace
}  // namespace cellfs::fileserver
