#include "volume/change_set.h"

namespace cellfs::volume {
namespace {

// A transaction that changes more, such as the removal of a large file, would stall an event loop.
constexpr size_t kMaxMemoryOnlyChangeCount = 32;

std::shared_ptr<pb::Node> copy_node(const NodePtr& node) {
  return node ? std::make_shared<pb::Node>(*node) : nullptr;
}

}  // namespace

pb::VolumeMetadata& ChangeSet::edit_metadata() {
  if (!metadata_) metadata_ = std::make_shared<pb::VolumeMetadata>(*initial_info_.metadata);
  return *metadata_;
}

// The server itself may have changed the inode without the knowledge of the stamp's client.
uint64_t ChangeSet::raise_inode_version(InodeId inode) {
  const uint64_t volume_version = raise_version();
  if (stamp_.version == 0) return volume_version;
  const Change& change = changes_.at({NodeKey::for_inode(inode)});
  if (change.before && change.before->attributes().version() >= stamp_.version)
    return volume_version;
  return std::max(stamp_.version, change.after->attributes().version());
}

Result<> ChangeSet::check_removal_space(const pb::Node& node) const {
  const auto& snapshots = get_metadata().snapshots();
  const bool is_retained = !snapshots.empty() && node.birth_epoch() <= snapshots.rbegin()->id();
  if (!is_retained) return check_space(store::SpaceUse::kRemoval);
  return state_.get_store().get_disk_space().admit_retained_removal(node.ByteSizeLong());
}

Result<NodePtr> ChangeSet::get_node(NodeKey key) {
  if (const auto change = changes_.find({key}); change != changes_.end())
    return change->second.after;
  return state_.get_latest_node(key, mode_);
}

Result<AclPath> ChangeSet::get_acl_path(InodeId directory) {
  if (!has_changed_acl_paths() && !get_metadata().has_staging() && state_.are_acl_paths_durable()) {
    // This fails for a directory that is not durable yet.
    if (auto path = state_.get_acl_path(directory, kLiveView, mode_)) return path;
  }
  return load_acl_path(*this, directory);
}

bool ChangeSet::has_changed_acl_paths() const {
  // The metadata selects the nodes that a view shows.
  return metadata_ || std::ranges::any_of(changes_, [](const auto& entry) {
           return changes_acl_paths(entry.second.before.get(), entry.second.after.get());
         });
}

ChangeSet::Change& ChangeSet::add_change(NodeKey key, NodePtr before) {
  CHECK(key.is_record() || get_metadata().epoch() == initial_info_.metadata->epoch());
  const auto [entry, is_new] = changes_.try_emplace({key});
  Change& change = entry->second;
  if (!is_new) return change;
  const auto& snapshots = get_metadata().snapshots();
  change.is_first_in_epoch = !key.is_record() && !snapshots.empty() &&
                             (!before || before->birth_epoch() <= snapshots.rbegin()->id());
  change.after = copy_node(before);
  change.before = std::move(before);
  if (change.after && change.is_first_in_epoch) {
    change.after->set_birth_epoch(get_metadata().epoch());
    edit_each_extent(*change.after, [](Extent& extent) { extent.is_shared = 1; });
  }
  return change;
}

Result<ChangeSet::Change*> ChangeSet::get_change(NodeKey key) {
  if (mode_ == ReadMode::kMemoryOnly && changes_.size() > kMaxMemoryOnlyChangeCount) {
    return store::make_would_block_error();
  }
  TRY_ASSIGN(NodePtr node, get_node(key));
  return &add_change(key, std::move(node));
}

pb::Node& ChangeSet::get_or_create_node(Change& change) const {
  if (!change.after) {
    change.after = std::make_shared<pb::Node>();
    change.after->set_birth_epoch(get_metadata().epoch());
  }
  return *change.after;
}

Result<pb::Node*> ChangeSet::edit_node(NodeKey key) {
  TRY_ASSIGN(Change* const change, get_change(key));
  return &get_or_create_node(*change);
}

pb::Node& ChangeSet::create_node(NodeKey key) {
  return get_or_create_node(add_change(key, nullptr));
}

Result<> ChangeSet::erase_node(NodeKey key) {
  TRY_ASSIGN(Change* const change, get_change(key));
  change->after.reset();
  return {};
}

Result<pb::Node*> ChangeSet::rewrite_version(const NodeVersion& version) {
  NodePtr node = version.node;
  if (version.key.death_epoch == kLiveEpoch) {
    TRY_ASSIGN(node, get_node(version.key.node));
    if (!node || node->birth_epoch() != version.node->birth_epoch()) return nullptr;
  }
  const auto [change, is_new] = changes_.try_emplace(version.key);
  if (is_new) change->second = {node, copy_node(node)};
  return change->second.after.get();
}

Result<> ChangeSet::replace_live_version(NodeKey key, const NodePtr& node) {
  TRY_ASSIGN(NodePtr before, state_.get_latest_node(key, mode_));
  changes_[{key}] = {std::move(before), copy_node(node)};
  return {};
}

void ChangeSet::erase_old_version(const NodeVersion& version) {
  changes_[version.key] = {.before = version.node};
}

void ChangeSet::remove_volume(VolumeState& volume) {
  batch_.put(make_catalog_key(CatalogKeyspace::kRemoved, volume.get_id()), {});
  removed_volumes_.push_back(volume.shared_from_this());
}

std::vector<NodeDifference> ChangeSet::list_differences() const {
  const bool changes_contents = usage_.version != initial_info_.usage.version;
  std::vector<NodeDifference> differences;
  for (const auto& [key, change] : changes_) {
    if (key.death_epoch == kLiveEpoch && (change.before || change.after) &&
        (changes_contents || key.node.is_record())) {
      differences.push_back({key.node, change.before, change.after});
    }
  }
  return differences;
}

std::vector<NodeDifference> ChangeSet::list_changed_hidden_ranges() const {
  std::vector<NodeDifference> differences;
  for (const auto& [key, change] : changes_) {
    if (key.death_epoch == kLiveEpoch && change.before && change.after &&
        (change.before->hidden_page_begin() != change.after->hidden_page_begin() ||
         change.before->hidden_page_end() != change.after->hidden_page_end())) {
      differences.push_back({key.node, change.before, change.after});
    }
  }
  return differences;
}

Result<> ChangeSet::read_written_data(const Extents& extents, std::string& data) const {
  data.reserve(get_total_length(extents));
  for (const Extent& extent : extents) {
    const auto blob = written_data_.find(extent.blob);
    if (blob == written_data_.end())
      return make_error(ErrorCode::kConflict,
                        "the transaction refers to data that it did not write");
    data.append(blob->second, extent.blob_offset, extent.length);
  }
  return {};
}

bool ChangeSet::is_empty() const {
  return changes_.empty() && !metadata_ && usage_ == initial_info_.usage &&
         request_records_.empty() && batch_.get_operations().empty();
}

std::pair<store::Batch, Publication> ChangeSet::finish() {
  // A server before 0.5.0 stores a file's reserved_bytes without charging them.
  if (static_cast<int64_t>(usage_.used_bytes) < 0) usage_.used_bytes = 0;
  Publication publication{.removed_volumes = std::move(removed_volumes_),
                          .info = {metadata_ ? metadata_ : initial_info_.metadata, usage_},
                          .changes_acl_paths = has_changed_acl_paths()};
  account_for_blobs(publication);
  for (auto& [key, change] : changes_) {
    if (!change.before && !change.after) continue;
    write_change(key, change);
    if (key.death_epoch == kLiveEpoch) {
      publication.live_nodes.push_back(
          {key.node, std::move(change.before), std::move(change.after)});
    } else if (change.after || changes_.contains({key.node})) {
      // A rollback makes an old version live again, and a cached copy would miss its relocation.
      publication.rewritten_history.push_back(key.node);
    }
  }

  const StorageId id = state_.get_id();
  if (metadata_) {
    const std::string value = metadata_->SerializeAsString();
    batch_.put(make_catalog_key(CatalogKeyspace::kMetadata, id), value);
    batch_.put(make_metadata_copy_key(id), value);
  }
  if (usage_ != initial_info_.usage)
    batch_.put(make_catalog_key(CatalogKeyspace::kUsage, id), as_bytes(usage_));
  for (pb::ExecutedRequest& record : request_records_) {
    record.set_storage_id(id);
    state_.get_context().requests.add_record(std::move(record), batch_);
  }
  return {std::move(batch_), std::move(publication)};
}

void ChangeSet::write_change(const VersionKey& key, const Change& change) {
  const StorageId id = state_.get_id();
  if (change.is_first_in_epoch) {
    const VersionKey old_key{key.node, initial_info_.metadata->epoch()};
    if (change.before) {
      batch_.insert(make_node_key(id, old_key), change.before->SerializeAsString());
      batch_.insert(make_change_key(id, old_key), {});
    } else {
      batch_.put(make_change_key(id, old_key),
                 {});  // It exists if the node was erased in this epoch.
    }
  }
  const std::string node_key = make_node_key(id, key);
  if (!change.after) {
    batch_.erase(node_key);
  } else if (change.before) {
    state_.get_store().get_patch_encoder().replace_value(
        batch_, node_key, change.after->SerializeAsString(),
        [&] { return change.before->SerializeAsString(); });
  } else {
    batch_.insert(node_key, change.after->SerializeAsString());
  }
}

void ChangeSet::account_for_blobs(Publication& publication) {
  BlobSet old_blobs;
  BlobSet new_blobs;
  // A blob has one owner, so those that stay with their node need no sorting here. A call with many
  // extents changes hundreds of pages, which keep nearly all of theirs.
  for (const auto& [key, change] : changes_) {
    const BlobSet before =
        get_owned_blobs(change.is_first_in_epoch ? nullptr : change.before.get());
    const BlobSet after = get_owned_blobs(change.after.get());
    std::set_difference(before.begin(), before.end(), after.begin(), after.end(),
                        std::back_inserter(old_blobs));
    std::set_difference(after.begin(), after.end(), before.begin(), before.end(),
                        std::back_inserter(new_blobs));
  }
  std::sort(old_blobs.begin(), old_blobs.end());
  std::sort(new_blobs.begin(), new_blobs.end());
  for (const store::BlobPointer& blob : old_blobs) {
    if (!contains_blob(new_blobs, blob)) batch_.release_blob(blob);
  }
  for (const store::BlobPointer& blob : new_blobs) {
    if (!contains_blob(old_blobs, blob)) batch_.retain_blob(blob);
  }
  // The store itself evicts the released blobs.
  for (const auto& [key, change] : changes_) {
    if (key.death_epoch != kLiveEpoch || !change.before || change.before->extents().empty())
      continue;
    const BlobSet live_blobs = get_blobs(get_extents(change.after.get()));
    for (const store::BlobPointer& blob : get_blobs(get_extents(change.before.get()))) {
      if (!contains_blob(live_blobs, blob) && !contains_blob(old_blobs, blob))
        publication.replaced_blobs.push_back(blob);
    }
  }
}

}  // namespace cellfs::volume
