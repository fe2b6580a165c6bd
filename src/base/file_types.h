#pragma once

#include "proto/common.pb.h"

namespace cellfs {

inline bool is_device(pb::FileType type) {
  return type == pb::FILE_TYPE_BLOCK_DEVICE || type == pb::FILE_TYPE_CHARACTER_DEVICE;
}

inline bool is_shown_as_directory(pb::FileType type) {
  return type == pb::FILE_TYPE_DIRECTORY || type == pb::FILE_TYPE_MOUNT_POINT;
}

}  // namespace cellfs
