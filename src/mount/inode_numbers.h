// st_ino. It is below 2^53, which JavaScript's numbers require. No I/O.
//
// Volume IDs and inode numbers together have more bits than that. So each block of a view's inodes
// gets a range of numbers, whose index is a hash. A block whose index is taken gets the next free
// one, so numbers never collide, and only that block's can differ on another mount.
// See journal/inode-numbers.md.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <unordered_set>

namespace cellfs::mount {

struct NodeKey;

class InodeNumbers {
 public:
  // The versions of a release's file get the same number only if they are equal modulo this.
  static constexpr uint64_t kVersionCount = 4096;

  // Constant for the lifetime of this object. It ignores the key's incarnation and scope.
  uint64_t get_number(const NodeKey& key);

 private:
  using Block = std::array<uint64_t, 6>;

  std::map<Block, uint32_t> range_indexes_;
  std::unordered_set<uint32_t> used_indexes_;
};

}  // namespace cellfs::mount
