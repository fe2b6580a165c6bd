// Typed identifiers. Construct one with VolumeId{7}, and read it with std::to_underlying.
#pragma once

#include <cstdint>
#include <utility>

namespace cellfs {

enum class VolumeId : uint64_t {};
enum class InodeId : uint64_t {};
enum class SnapshotId : uint64_t {};
enum class SessionId : uint64_t {};
enum class PrincipalId : int32_t {};  // Users are positive and groups negative, as in AFS.

inline constexpr InodeId kRootInode{1};
inline constexpr char kRootVolumeName[] = "root.cell";

}  // namespace cellfs
