#pragma once

#include <sys/mman.h>

#include <atomic>
#include <memory>

#include "base/file.h"

namespace cellfs::fileserver {

inline void raise_atomic(std::atomic<uint64_t>& target, uint64_t value) {
  uint64_t current = target.load(std::memory_order_relaxed);
  while (current < value && !target.compare_exchange_weak(current, value)) {
  }
}

// The latest acknowledged position of a store, outside its data directory. It is a shared mapping,
// so an update costs no system call and survives the process. Thread-safe.
class PositionFile {
 public:
  struct Contents {
    std::atomic<uint64_t> incarnation;  // 0 in a new file.
    std::atomic<uint64_t> position;
  };

  static Result<std::unique_ptr<PositionFile>> open(const Path& path) {
    TRY_ASSIGN(const File file, File::open(path, O_RDWR | O_CREAT));
    if (const int error = posix_fallocate(file.get_descriptor(), 0, sizeof(Contents))) {
      return make_system_error(error, "cannot allocate " + path.string());
    }
    void* address = mmap(nullptr, sizeof(Contents), PROT_READ | PROT_WRITE, MAP_SHARED,
                         file.get_descriptor(), 0);
    if (address == MAP_FAILED) return make_system_error(errno, "cannot map " + path.string());
    return std::make_unique<PositionFile>(*static_cast<Contents*>(address));
  }

  explicit PositionFile(Contents& mapped_contents) : contents(mapped_contents) {}
  PositionFile(const PositionFile&) = delete;
  ~PositionFile() { munmap(&contents, sizeof(Contents)); }

  Contents& contents;
};

}  // namespace cellfs::fileserver
