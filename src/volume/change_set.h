#pragma once

#include "volume/extent.h"
#include "volume/node_differences.h"
#include "volume/volume_state.h"

namespace cellfs::volume {

// The uncommitted changes of one transaction, as nodes. It implements copy-on-write for snapshots,
// the change index and the accounting of blobs, and knows nothing of files or directories. Pointers
// to nodes stay valid until the node is erased. `state` and `info` must outlive it. Not
// thread-safe.
class ChangeSet final : public NodeSource {
 public:
  ChangeSet(VolumeState& state, const VolumeInfo& info, ReadMode mode)
      : state_(state), initial_info_(info), usage_(info.usage), mode_(mode) {}

  VolumeState& get_state() const { return state_; }
  ReadMode get_read_mode() const { return mode_; }
  int64_t get_time_ns() const { return stamp_.time_ns; }
  store::Batch& get_batch() { return batch_; }
  size_t get_change_count() const { return changes_.size(); }
  Result<> check_space(store::SpaceUse use) const {
    return state_.get_store().get_disk_space().check_space(use);
  }
  // For removing all or part of `node`, which the transaction has not changed yet.
  Result<> check_removal_space(const pb::Node& node) const;

  const pb::VolumeMetadata& get_metadata() const {
    return metadata_ ? *metadata_ : *initial_info_.metadata;
  }
  pb::VolumeMetadata& edit_metadata();
  bool has_changed_metadata() const { return metadata_ != nullptr; }
  VolumeUsage& get_usage() { return usage_; }
  const VolumeUsage& get_usage() const { return usage_; }
  // Raises the volume's version, once, and returns it.
  uint64_t raise_version() {
    return usage_.version = std::max(initial_info_.usage.version + 1, stamp_.version);
  }
  // The same, but returns the version for `inode`, which the transaction has edited.
  uint64_t raise_inode_version(InodeId inode);
  const ChangeStamp& get_stamp() const { return stamp_; }
  void set_stamp(const ChangeStamp& stamp) { stamp_ = stamp; }

  // Changes of the contents, which snapshots do not see.
  Result<NodePtr> get_node(NodeKey key) override;
  Result<pb::Node*> edit_node(NodeKey key);  // Creates it if necessary.
  pb::Node& create_node(NodeKey key);        // The caller knows that it does not exist.
  Result<> erase_node(NodeKey key);
  Result<AclPath> get_acl_path(InodeId directory);

  // Changes of the representation, without copy-on-write. The caller holds the history mutex.
  // Returns null if `version` was live and has since been replaced.
  Result<pb::Node*> rewrite_version(const NodeVersion& version);
  Result<> replace_live_version(NodeKey key, const NodePtr& node);
  void erase_old_version(const NodeVersion& version);
  void erase_change_key(const VersionKey& key) {
    batch_.erase(make_change_key(state_.get_id(), key));
  }

  pb::ExecutedRequest& add_request_record() { return request_records_.emplace_back(); }
  void remove_volume(VolumeState& volume);

  // Whether the transaction repeats the changes of another copy.
  bool is_received() const { return is_received_ || get_metadata().has_staging(); }
  void mark_received() { is_received_ = true; }
  // For a mirror. The changed records, and the changed nodes if the volume's version has risen.
  std::vector<NodeDifference> list_differences() const;
  std::vector<NodeDifference> list_changed_hidden_ranges() const;  // Also if it has not risen.
  const auto& get_request_records() const { return request_records_; }
  // New blobs cannot be read from the store yet, so a mirrored volume keeps a copy.
  void record_written_data(const store::BlobPointer& blob, std::string_view data) {
    if (state_.has_mirror()) written_data_.emplace(blob, data);
  }
  Result<> read_written_data(const Extents& extents, std::string& data) const;

  bool is_empty() const;
  // Call once. The batch must then be committed.
  std::pair<store::Batch, Publication> finish();

 private:
  struct Change {
    NodePtr before;
    std::shared_ptr<pb::Node> after;
    bool is_first_in_epoch = false;  // A snapshot shows `before`, or shows that the node is absent.
  };

  bool has_changed_acl_paths() const;
  Change& add_change(NodeKey key, NodePtr before);
  Result<Change*> get_change(NodeKey key);
  pb::Node& get_or_create_node(Change& change) const;
  void write_change(const VersionKey& key, const Change& change);
  void account_for_blobs(Publication& publication);

  VolumeState& state_;
  const VolumeInfo& initial_info_;
  VolumeUsage usage_;
  const ReadMode mode_;
  ChangeStamp stamp_{.time_ns = get_wall_time_ns()};

  std::shared_ptr<pb::VolumeMetadata> metadata_;  // Null while it is unchanged.
  std::map<VersionKey, Change> changes_;
  boost::container::small_vector<pb::ExecutedRequest, 1> request_records_;
  std::vector<std::shared_ptr<VolumeState>> removed_volumes_;
  store::Batch batch_;
  std::map<store::BlobPointer, std::string> written_data_;
  bool is_received_ = false;
};

}  // namespace cellfs::volume
