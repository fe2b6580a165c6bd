// The file in which a server keeps its users' caps (docs/internals/formats/user-caps.md).
// Both calls block.
#pragma once

#include "base/file.h"
#include "proto/control.pb.h"

namespace cellfs::rpc {

// A missing file holds no caps.
Result<pb::UserCaps> load_user_caps(const Path& path);
[[nodiscard]] Result<> save_user_caps(const Path& path, const pb::UserCaps& caps);

}  // namespace cellfs::rpc
