#include "volume/volume.h"

#include "volume/difference_source.h"
#include "volume/mutation_group.h"

namespace cellfs::volume {
namespace {

Result<pb::VolumeRecords> load_records(const VolumeState& state, store::KeyRange range) {
  pb::VolumeRecords records;
  if (!state.get_info().metadata->has_used_records()) return records;
  TRY(store::for_each_key(state.get_store().get_index(), std::move(range),
                          [&](const store::KeyValue& entry) -> Result<> {
                            const NodeKey key = parse_node_key(entry.key).node;
                            TRY_ASSIGN(const NodePtr node, parse_node(entry.value));
                            pb::VolumeRecords::Record& record = *records.add_records();
                            record.set_table(key.node - NodeKey::kFirstRecordNode);
                            record.set_id(std::to_underlying(key.inode));
                            record.set_value(node->record());
                            return {};
                          }));
  TRY(state.check_view(kLiveView));
  return records;
}

Result<NodeDifferences> compare_snapshots(const Volume& volume, SnapshotId base, SnapshotId target,
                                          InodeId first_inode) {
  const auto metadata = volume.get_info().metadata;
  if (metadata->has_lost_metadata()) {
    return make_error(ErrorCode::kNeedsRepair, "volume {} has lost metadata",
                      metadata->volume().id());
  }
  const Epoch older = std::to_underlying(base == SnapshotId{0} ? target : std::min(base, target));
  if (older < metadata->first_comparable_epoch()) {
    return make_error(ErrorCode::kStale, "snapshot {} precedes a loss of metadata", older);
  }
  return NodeDifferences::open(volume, base, target, first_inode);
}

}  // namespace

VolumeInfo Volume::get_info() const { return state_->get_info(); }

Reader Volume::get_reader(ReadMode mode, SnapshotId snapshot) const {
  return {*state_, mode, snapshot};
}

void Volume::mutate(Mutation mutation) const {
  state_->mutate(std::move(mutation), ReadMode::kMemoryOnly);
}

Result<SnapshotPin> Volume::pin_snapshot(SnapshotId snapshot) const {
  return state_->pin_snapshot(snapshot);
}

Result<> Volume::mutate_and_wait(const TransactionHook& body) const {
  MutationGroup group(1);
  group.submit(*this, [&body](Transaction& transaction) { return run_hook(body, transaction); });
  return group.wait_for_all();
}

Result<SnapshotPin> Volume::create_snapshot() const {
  SnapshotPin pin;
  TRY(mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY_ASSIGN(pin, transaction.create_snapshot());
    return {};
  }));
  return pin;
}

Result<std::vector<InodeId>> Volume::list_orphans() const {
  TRY_ASSIGN(const pb::VolumeRecords records, list_records(RecordTable::kOrphans, 0, UINT64_MAX));
  std::vector<InodeId> orphans;
  for (const pb::VolumeRecords::Record& record : records.records())
    orphans.push_back(InodeId{record.id()});
  return orphans;
}

Result<pb::VolumeRecords> Volume::list_records() const {
  return load_records(*state_, make_record_range(state_->get_id(), {}, RecordTable::kAuditTails));
}

Result<pb::VolumeRecords> Volume::list_records(RecordTable table, uint64_t first_id,
                                               uint64_t end_id) const {
  return load_records(*state_,
                      {make_node_key(state_->get_id(), {NodeKey::for_record(table, first_id)}),
                       make_node_key(state_->get_id(), {NodeKey::for_record(table, end_id)})});
}

Result<pb::VolumeRecords> Volume::export_records() const {
  TRY_ASSIGN(pb::VolumeRecords records,
             load_records(*state_, make_volume_range(state_->get_id(), VolumeKeyspace::kRecords)));
  for (pb::ExecutedRequest& request :
       state_->get_context().requests.list_records(state_->get_id())) {
    *records.add_requests() = std::move(request);
  }
  return records;
}

Result<std::unique_ptr<stream::RecordSource>> Volume::open_difference(SnapshotId base,
                                                                      SnapshotId snapshot) const {
  TRY_ASSIGN(NodeDifferences differences, compare_snapshots(*this, base, snapshot, {}));
  return std::make_unique<DifferenceSource>(*this, base, std::move(differences));
}

Result<std::vector<InodeId>> Volume::list_changed_inodes(SnapshotId base, SnapshotId snapshot,
                                                         InodeId after, size_t max_count,
                                                         ReadMode mode) const {
  auto& cache = state_->get_context().change_lists;
  const ChangeListKey key{state_->get_id(), base, snapshot, after, max_count};
  if (auto inodes = cache.find(key)) return *std::move(inodes);
  if (mode == ReadMode::kMemoryOnly) return store::make_would_block_error();

  TRY_ASSIGN(NodeDifferences differences, compare_snapshots(*this, base, snapshot, after));
  std::vector<InodeId> inodes;
  while (inodes.size() < max_count) {
    TRY_ASSIGN(const std::optional<NodeDifference> difference, differences.read_next());
    if (!difference) break;
    if (difference->key.inode == after) continue;
    after = difference->key.inode;
    inodes.push_back(after);
  }
  cache.insert(key, inodes, inodes.size() * sizeof(InodeId));
  return inodes;
}

}  // namespace cellfs::volume
