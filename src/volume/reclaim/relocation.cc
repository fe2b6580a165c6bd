#include "volume/reclaim/relocation.h"

namespace cellfs::volume {

Result<std::vector<NodeVersion>> load_all_versions(const VolumeState& state, NodeKey key) {
  return state.load_versions(key, 0, SIZE_MAX);
}

Result<bool> apply_relocation(ChangeSet& changes, const Relocation& relocation) {
  const auto is_moved = [&](const Extent& extent) {
    return relocation.moves.contains(extent.blob);
  };
  // The live version comes first, since only it can fail.
  for (auto version = relocation.versions.rbegin(); version != relocation.versions.rend();
       ++version) {
    if (std::ranges::none_of(get_extents(version->node.get()), is_moved)) continue;
    TRY_ASSIGN(pb::Node* const node, changes.rewrite_version(*version));
    if (node == nullptr) return false;
    edit_each_extent(*node, [&](Extent& extent) {
      if (is_moved(extent)) extent.blob = relocation.moves.at(extent.blob);
    });
  }
  return true;
}

}  // namespace cellfs::volume
