#include "base/descriptor_limit.h"

#include <unistd.h>

#include <climits>
#include <thread>
#include <vector>

#include "base/file.h"

namespace cellfs {

void run_with_empty_descriptor_table(const std::function<void()>& work) try {
  std::thread([&] {
    if (close_range(0, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0) work();
  }).join();
} catch (const std::system_error&) {
  return;  // The process is at RLIMIT_NPROC too.
}

Result<> check_free_descriptors(int count) {
  std::vector<File> files;
  while (std::ssize(files) < count) {
    TRY_ASSIGN(File file, File::open("/", O_PATH));
    files.push_back(std::move(file));
  }
  return {};
}

}  // namespace cellfs
