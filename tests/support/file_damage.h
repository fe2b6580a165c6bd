// Damages real files, as a failing disk would.
#pragma once

#include <algorithm>
#include <vector>

#include "support/testing.h"

namespace cellfs {

inline void flip_bit(const Path& path, uint64_t offset) {
  const File file = get_value(File::open(path, O_RDWR));
  std::string byte(1, '\0');
  ASSERT_EQ(get_value(file.read_at(offset, byte)), 1);
  byte[0] ^= 0x10;
  ASSERT_OK(file.write_at(offset, byte));
}

inline void truncate_to_half(const Path& path) {
  std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
}

// The regular files below `directory` whose names end with `suffix`, in ascending order.
inline std::vector<Path> find_files(const Path& directory, std::string_view suffix) {
  std::vector<Path> paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file() && entry.path().string().ends_with(suffix))
      paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

// Flips a bit in the first occurrence of `bytes` in each file below `directory`.
inline void damage_stored_bytes(const Path& directory, std::string_view bytes) {
  int count = 0;
  for (const Path& path : find_files(directory, "")) {
    // RocksDB deletes obsolete files in the background.
    const size_t offset = read_file(path).value_or("").find(bytes);
    if (offset == std::string::npos) continue;
    flip_bit(path, offset + bytes.size() / 2);
    ++count;
  }
  ASSERT_GT(count, 0);
}

}  // namespace cellfs
