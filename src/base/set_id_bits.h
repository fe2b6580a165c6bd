#pragma once

#include <sys/stat.h>

namespace cellfs {

// The bits of `mode` that a write or a change of owner clears. Without g+x, S_ISGID gives no right.
constexpr mode_t get_set_id_bits(mode_t mode) {
  return mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
}

}  // namespace cellfs
