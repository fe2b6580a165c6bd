#include "volume/catalog.h"

#include "store/cursor.h"
#include "volume/change_set.h"
#include "volume/mutation_group.h"

namespace cellfs::volume {
namespace {

struct StoredVolume {
  pb::VolumeMetadata metadata;
  VolumeUsage usage;
  bool is_removed = false;
};

Result<> parse_catalog_value(CatalogKeyspace table, std::string_view value, StoredVolume& volume) {
  if (table == CatalogKeyspace::kRemoved) {
    volume.is_removed = true;
  } else if (table == CatalogKeyspace::kUsage) {
    volume.usage = store::take_fixed<VolumeUsage>(value);
  } else if (!volume.metadata.ParseFromArray(value.data(), value.size())) {
    return make_error(ErrorCode::kCorrupt, "a volume's stored metadata is malformed");
  }
  return {};
}

bool has_lost_keys(const pb::SalvageReport& salvage, const store::KeyRange& range) {
  return std::ranges::any_of(salvage.lost_ranges(), [&](const pb::SalvageReport::Range& lost) {
    return range.overlaps({lost.begin(), lost.end()});
  });
}

bool has_lost_keys(const pb::SalvageReport& salvage, StorageId id) {
  return has_lost_keys(salvage, make_volume_range(id));
}

}  // namespace

Result<> Catalog::load() {
  TRY_ASSIGN(const std::optional<pb::SalvageReport> salvage, context_.store->read_salvage_report());
  TRY(load_volumes(salvage.value_or(pb::SalvageReport())));
  TRY(load_requests());
  return salvage ? mark_salvaged_volumes(*salvage) : Result<>();
}

Result<> Catalog::mark_salvaged_volumes(const pb::SalvageReport& salvage) {
  MutationGroup commits(SIZE_MAX);
  store::Batch removals;
  for (const VolumePtr& volume : list_volumes()) {
    const StorageId id = volume->get_state().get_id();
    const store::KeyIndex& index = context_.store->get_index();
    if (volume->get_state().is_removed) {
      const std::string key = make_catalog_key(CatalogKeyspace::kRemoved, id);
      TRY_ASSIGN(const auto progress, index.get(key));
      if (!progress) removals.put(key, {});
      continue;
    }
    TRY_ASSIGN(const auto metadata, index.get(make_catalog_key(CatalogKeyspace::kMetadata, id)));
    TRY_ASSIGN(const auto usage, index.get(make_catalog_key(CatalogKeyspace::kUsage, id)));
    // Without its usage, a volume would reuse inode numbers.
    const bool needs_repair =
        has_lost_keys(salvage, id) || (!usage && has_lost_keys(salvage, kCatalogPrefix));
    if (metadata && !needs_repair) continue;
    const bool has_lost_changes =
        has_lost_keys(salvage, make_volume_range(id, VolumeKeyspace::kChanges));
    commits.submit(*volume, [=](Transaction& transaction) -> Result<> {
      pb::VolumeMetadata& rewritten = transaction.get_change_set().edit_metadata();
      if (!needs_repair) return {};
      rewritten.set_has_intact_change_keys(
          !has_lost_changes &&
          (!rewritten.has_lost_metadata() || rewritten.has_intact_change_keys()));
      rewritten.set_has_lost_metadata(true);
      return {};
    });
  }
  TRY(commits.wait_for_all());
  TRY(context_.store->commit_and_wait(std::move(removals)));
  // Lost volumes, versions or request IDs need an operator's decision, as lost commits do.
  return context_.store->acknowledge_salvage(
      /*is_rollback=*/has_lost_keys(salvage, kCatalogPrefix));
}

Result<> Catalog::load_volumes(const pb::SalvageReport& salvage) {
  std::map<StorageId, StoredVolume> stored_volumes;
  // Keys whose volume was lost from the catalog must be purged before their prefix is reused.
  for (const StorageId id : salvage.prefixes()) {
    if (id != kCatalogPrefix && id != UINT64_MAX) stored_volumes.try_emplace(id);
  }
  for (const auto table :
       {CatalogKeyspace::kMetadata, CatalogKeyspace::kUsage, CatalogKeyspace::kRemoved}) {
    TRY(store::for_each_key(context_.store->get_index(), make_catalog_range(table),
                            [&](const store::KeyValue& entry) {
                              return parse_catalog_value(
                                  table, entry.value, stored_volumes[parse_catalog_key(entry.key)]);
                            }));
  }
  for (auto& [id, stored] : stored_volumes) {
    if (!stored.metadata.has_volume()) {
      TRY_ASSIGN(const auto copy, context_.store->get_index().get(make_metadata_copy_key(id)));
      if (copy) TRY(parse_catalog_value(CatalogKeyspace::kMetadata, *copy, stored));
    }
    const auto metadata = std::make_shared<const pb::VolumeMetadata>(std::move(stored.metadata));
    const VolumePtr volume = add_volume(id, {metadata, stored.usage}, /*is_stored=*/true);
    volume->get_state().is_removed =
        stored.is_removed || !metadata->has_volume() || metadata->volume().is_temporary();
    last_id_ = id;
  }
  return {};
}

Result<> Catalog::load_requests() {
  return store::for_each_key(
      context_.store->get_index(), make_catalog_range(CatalogKeyspace::kRequests),
      [&](const store::KeyValue& entry) -> Result<> {
        pb::ExecutedRequest record;
        if (!record.ParseFromString(entry.value))
          return make_error(ErrorCode::kCorrupt, "a stored request is malformed");
        context_.requests.load_record(std::move(record));
        return {};
      });
}

VolumePtr Catalog::create_volume(const pb::VolumeDescriptor& descriptor) {
  auto metadata = std::make_shared<pb::VolumeMetadata>();
  *metadata->mutable_volume() = descriptor;
  metadata->set_epoch(1);
  return add_volume(++last_id_, {.metadata = std::move(metadata)}, /*is_stored=*/false);
}

VolumePtr Catalog::add_volume(StorageId id, const VolumeInfo& info, bool is_stored) {
  auto volume =
      std::make_shared<Volume>(std::make_shared<VolumeState>(context_, id, info, is_stored));
  const std::lock_guard lock(mutex_);
  volumes_.emplace(id, volume);
  return volume;
}

VolumePtr Catalog::find_volume(StorageId id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = volumes_.find(id);
  return entry == volumes_.end() ? nullptr : entry->second;
}

std::vector<VolumePtr> Catalog::list_volumes() const {
  const std::lock_guard lock(mutex_);
  std::vector<VolumePtr> volumes;
  volumes.reserve(volumes_.size());
  for (const auto& [id, volume] : volumes_) volumes.push_back(volume);
  return volumes;
}

void Catalog::erase_volume(StorageId id) {
  const std::lock_guard lock(mutex_);
  volumes_.erase(id);
}

}  // namespace cellfs::volume
