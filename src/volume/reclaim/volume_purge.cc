#include "volume/reclaim/volume_purge.h"

#include "volume/extent.h"
#include "volume/volume_state.h"

namespace cellfs::volume {
namespace {

constexpr size_t kBatchSize = 512;

class VolumePurge {
 public:
  VolumePurge(Catalog& catalog, VolumePtr volume)
      : catalog_(catalog),
        volume_(std::move(volume)),
        store_(volume_->get_state().get_store()),
        id_(volume_->get_state().get_id()) {}

  Result<bool> operator()(MutationGroup& /*commits*/) {
    if (!unreleased_nodes_) {
      TRY(load_progress());
    } else if (!unreleased_nodes_->is_empty()) {
      TRY(release_blobs());
    } else if (!remaining_keys_) {
      TRY(store_.drop_tables(make_volume_range(id_)));
      remaining_keys_ = make_volume_range(id_);
    } else {
      TRY(erase_keys());
      return !remaining_keys_->is_empty();
    }
    return true;
  }

 private:
  Result<> load_progress() {
    // This fails, but only after the volume's earlier transactions are durable.
    std::ignore = volume_->mutate_and_wait({});
    TRY_ASSIGN(const auto next_key,
               store_.get_index().get(make_catalog_key(CatalogKeyspace::kRemoved, id_)));
    unreleased_nodes_ = make_volume_range(id_, VolumeKeyspace::kNodes);
    unreleased_nodes_->begin = std::max(unreleased_nodes_->begin, next_key.value_or(""));
    return {};
  }

  Result<> release_blobs() {
    TRY_ASSIGN(const auto entries, store_.get_index().scan(*unreleased_nodes_, kBatchSize));
    store::Batch batch;
    for (const store::KeyValue& entry : entries) {
      TRY_ASSIGN(const NodePtr node, parse_node(entry.value));
      for (const store::BlobPointer& blob : get_owned_blobs(node.get())) batch.release_blob(blob);
    }
    if (batch.get_operations().empty() && !unreleased_nodes_->is_empty()) return {};
    batch.put(make_catalog_key(CatalogKeyspace::kRemoved, id_), unreleased_nodes_->begin);
    return commit_batch(std::move(batch));
  }

  Result<> erase_keys() {
    TRY_ASSIGN(const auto entries, store_.get_index().scan(*remaining_keys_, kBatchSize));
    store::Batch batch;
    for (const store::KeyValue& entry : entries) batch.erase(entry.key);
    if (!remaining_keys_->is_empty()) return commit_batch(std::move(batch));
    for (const auto table :
         {CatalogKeyspace::kMetadata, CatalogKeyspace::kUsage, CatalogKeyspace::kRemoved})
      batch.erase(make_catalog_key(table, id_));
    TRY(commit_batch(std::move(batch)));
    catalog_.erase_volume(id_);
    return {};
  }

  Result<> commit_batch(store::Batch batch) {
    store_.charge_account(volume_->get_state().get_maintenance_account(), batch);
    return store_.commit_and_wait(std::move(batch));
  }

  Catalog& catalog_;
  VolumePtr volume_;
  store::Store& store_;
  StorageId id_;
  std::optional<store::KeyRange> unreleased_nodes_;
  std::optional<store::KeyRange> remaining_keys_;
};

}  // namespace

VolumeTask make_purge_task(Catalog& catalog, VolumePtr volume) {
  return VolumePurge(catalog, std::move(volume));
}

}  // namespace cellfs::volume
