#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <memory>

#include "base/file.h"

namespace cellfs {

// Maps a value, usually of atomics, that a file holds. An update costs no system call and survives
// the process, but not a power loss. A new file holds zero bytes.
template <typename T>
Result<std::shared_ptr<T>> map_value(const Path& path) {
  TRY_ASSIGN(const File file, File::open(path, O_RDWR | O_CREAT));
  if (const int error = posix_fallocate(file.get_descriptor(), 0, sizeof(T))) {
    return make_system_error(error, "cannot allocate " + path.string());
  }
  void* address =
      mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED, file.get_descriptor(), 0);
  if (address == MAP_FAILED) return make_system_error(errno, "cannot map " + path.string());
  return std::shared_ptr<T>(static_cast<T*>(address), [](T* value) { munmap(value, sizeof(T)); });
}

}  // namespace cellfs
