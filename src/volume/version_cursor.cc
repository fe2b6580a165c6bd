#include "volume/version_cursor.h"

namespace cellfs::volume {
namespace {

constexpr size_t kKeysPerServedNode = 4;
constexpr size_t kMaxPageKeyCount = 512;

}  // namespace

VersionCursor::VersionCursor(const VolumeState& state)
    : state_(&state), unread_range_(make_volume_range(state.get_id(), VolumeKeyspace::kNodes)) {}

Result<std::vector<NodeVersion>> VersionCursor::read_versions(NodeKey node, Epoch older,
                                                              Epoch newer) {
  const store::KeyRange range = make_version_range(state_->get_id(), node, older);
  std::vector<NodeVersion> versions;
  while (versions.empty() || versions.back().key.death_epoch <= newer) {
    if (next_index_ == page_.size()) {
      if (unread_range_.begin >= range.end) break;
      unread_range_.begin = std::max(unread_range_.begin, range.begin);
      const size_t key_count = std::clamp(kKeysPerServedNode * std::exchange(served_node_count_, 0),
                                          kKeysPerServedNode, kMaxPageKeyCount);
      next_index_ = 0;
      page_.clear();
      TRY_ASSIGN(page_, state_->get_store().get_index().scan(unread_range_, key_count));
      continue;
    }
    const store::KeyValue& entry = page_[next_index_];
    if (entry.key >= range.end) break;
    ++next_index_;
    if (entry.key < range.begin) continue;
    TRY_ASSIGN(NodePtr version, parse_node(entry.value));
    versions.push_back({parse_node_key(entry.key), std::move(version)});
  }
  ++served_node_count_;
  return versions;
}

}  // namespace cellfs::volume
