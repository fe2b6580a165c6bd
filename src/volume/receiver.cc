#include "volume/receiver.h"

#include "store/background_work.h"
#include "volume/deferred_erasure.h"
#include "volume/entry_tree.h"
#include "volume/extent.h"
#include "volume/mutation_group.h"
#include "volume/size_estimate.h"
#include "volume/staging.h"

namespace cellfs::volume {
namespace {

// One commit. The log's thread applies it between users' commits.
constexpr size_t kMaxBatchRecordCount = 512;
constexpr size_t kMaxBatchBytes = 2 * kMiB;
constexpr size_t kMaxOutstandingBatchCount = 6;
constexpr size_t kMinBulkDataBytes = 128 * kKiB;
constexpr size_t kMaxPendingChangeCount = 2048;

// The nodes as the next transaction will see them. Readers see the base snapshot meanwhile.
class LatestNodes final : public NodeSource {
 public:
  explicit LatestNodes(VolumeState& state) : state_(state) {}

  Result<NodePtr> get_node(NodeKey key) override {
    return state_.get_latest_node(key, ReadMode::kBlocking);
  }

 private:
  VolumeState& state_;
};

// Fences earlier receivers and undoes what they staged. Returns the guard for later commits.
Result<TransactionHook> take_over_staging(const Volume& volume, const TransactionHook& guard) {
  uint64_t generation = 0;
  TRY(volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY(run_hook(guard, transaction));
    generation = ++volume.get_state().staging_generation;
    return {};
  }));
  TransactionHook staging_guard = make_staging_guard(generation, guard);
  TRY(roll_back_staging(volume, staging_guard));
  return staging_guard;
}

}  // namespace

class Receiver::Implementation {
 public:
  Implementation(VolumePtr volume, TransactionHook guard,
                 std::shared_ptr<store::SpaceReservation> reservation)
      : volume_(std::move(volume)),
        guard_(std::move(guard)),
        reservation_(std::move(reservation)) {}

  Result<> stage_reversal(SnapshotId base) {
    const auto metadata = volume_->get_info().metadata;
    const SnapshotId newest{metadata->snapshots().empty() ? 0
                                                          : metadata->snapshots().rbegin()->id()};
    if (newest == base) return {};
    TRY_ASSIGN(const auto reversal, volume_->open_difference(newest, base));
    while (true) {
      TRY_ASSIGN(std::optional<pb::StreamRecord> record, reversal->read_record());
      if (!record) break;
      if (record->range().has_damaged_length())
        return make_error(ErrorCode::kCorrupt, "snapshot {} is damaged", std::to_underlying(base));
      // The header of the difference replaces this ID.
      if (record->has_header())
        record->mutable_header()->mutable_snapshot()->set_id(metadata->epoch());
      TRY(add_record(*std::move(record)));
    }
    reversal_base_ = base;
    TRY(add_pending_changes());
    TRY(submit_batch({}));
    return commits_.wait_for_all();
  }

  Result<> add_record(pb::StreamRecord record) {
    if (reversal_base_) return continue_reversal(record.header());
    if (record.has_header() == has_header_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the first record, and no other, must be the header");
    }
    if (record.has_header()) {
      TRY_ASSIGN(guard_, take_over_staging(*volume_, guard_));
      has_header_ = true;
      has_base_ = record.header().base_snapshot_id() != 0;
      first_new_inode_ = InodeId{volume_->get_info().usage.next_inode};
      if (!reservation_) TRY(reserve_growth(record.header()));
    }
    if (record.has_inode()) inode_ = InodeId{record.inode().attributes().inode()};
    if (!has_base_) return add_to_batch({inode_, std::move(record)});
    pending_bytes_ += record.ByteSizeLong();
    pending_changes_.push_back({inode_, std::move(record)});
    if (pending_changes_.size() == kMaxPendingChangeCount || pending_bytes_ >= kMaxBatchBytes)
      TRY(add_pending_changes());
    return commits_.get_status();
  }

  Result<> seal(const TransactionHook& hook) {
    if (!has_header_ || reversal_base_)
      return make_error(ErrorCode::kInvalidArgument, "the stream has no header");
    TRY(add_pending_changes());
    TRY(commits_.wait_for_all());
    TRY(submit_batch([&hook](Transaction& transaction) {
      transaction.get_change_set().edit_metadata().mutable_staging()->set_is_sealed(true);
      return run_hook(hook, transaction);
    }));
    return commits_.wait_for_all();
  }

  uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  struct Record {
    InodeId inode;
    pb::StreamRecord record;
  };

  store::Store& get_store() const { return volume_->get_state().get_store(); }

  Result<> add_to_batch(Record added) {
    batch_data_bytes_ += added.record.range().data().size();
    batch_bytes_ += added.record.ByteSizeLong();
    batch_.push_back(std::move(added));
    if (batch_.size() == kMaxBatchRecordCount || batch_bytes_ >= kMaxBatchBytes)
      TRY(submit_batch({}));
    return commits_.get_status();
  }

  // A transaction would read the nodes that they change one at a time.
  Result<> add_pending_changes() {
    TRY(store::visit_in_parallel(pending_changes_.size(), [this](size_t begin, size_t end) {
      for (size_t index = begin; index < end; ++index)
        std::ignore = prefetch_nodes(pending_changes_[index]);
      return Result<>{};
    }));
    pending_bytes_ = 0;
    for (Record& change : std::exchange(pending_changes_, {})) {
      TRY(erase_dropped_pages(change.record));
      TRY(add_to_batch(std::move(change)));
    }
    return {};
  }

  Result<> prefetch_nodes(const Record& change) const {
    const pb::StreamRecord& record = change.record;
    const InodeId id = record.has_removed_inode() ? InodeId{record.removed_inode()} : change.inode;
    if (id >= first_new_inode_) return {};
    LatestNodes nodes(volume_->get_state());
    TRY_ASSIGN(const InodePtr inode, nodes.get_inode(id));
    if (record.has_entry()) TRY(find_entry(nodes, inode, record.entry().name()));
    if (record.has_range())
      TRY(nodes.get_node(NodeKey::for_page(id, record.range().offset() / kPageBytes)));
    if (record.has_removed_inode())
      TRY(nodes.get_record(RecordTable::kLocks, record.removed_inode()));
    return {};
  }

  Result<> continue_reversal(const pb::StreamHeader& header) {
    if (SnapshotId{header.base_snapshot_id()} != *std::exchange(reversal_base_, std::nullopt)) {
      return make_error(ErrorCode::kConflict, "the stream's base snapshot {} is not the staged one",
                        header.base_snapshot_id());
    }
    return volume_->mutate_and_wait([&](Transaction& transaction) -> Result<> {
      TRY(guard_(transaction));
      return set_staging_target(transaction.get_change_set(), header);
    });
  }

  Result<> reserve_growth(const pb::StreamHeader& header) {
    reservation_ = std::make_shared<store::SpaceReservation>();
    // A full stream shares no data with the snapshots that the volume has.
    const uint64_t stored_bytes = has_base_ ? estimate_stored_bytes(volume_->get_info().usage) : 0;
    return get_store().get_disk_space().reserve_space(
        *reservation_, header.volume_bytes() - std::min(header.volume_bytes(), stored_bytes));
  }

  // If `record` removes or truncates a large file, erases its pages first, in bounded commits.
  Result<> erase_dropped_pages(const pb::StreamRecord& record) {
    if (!record.has_inode() && !record.has_removed_inode()) return {};
    const pb::Attributes& attributes = record.inode().attributes();
    const InodeId inode{record.has_inode() ? attributes.inode() : record.removed_inode()};
    if (inode >= first_new_inode_) return {};
    TRY_ASSIGN(const NodePtr base,
               LatestNodes(volume_->get_state()).get_node(NodeKey::for_inode(inode)));
    if (!base || !is_large_file(*base) || base->attributes().size() <= attributes.size()) return {};
    TRY(submit_batch({}));
    TRY(commits_.wait_for_all());
    for (bool is_complete = false; !is_complete;) {
      TRY(volume_->mutate_and_wait([&](Transaction& transaction) -> Result<> {
        TRY(guard_(transaction));
        TRY_ASSIGN(is_complete,
                   stage_truncation_step(transaction.get_change_set(), inode, attributes.size()));
        return {};
      }));
    }
    return {};
  }

  Result<> submit_batch(TransactionHook hook) {
    TRY(get_store().get_disk_space().reserve_space(*reservation_, batch_bytes_));
    TRY(get_store().wait_for_space(store::SpaceUse::kReservedData));
    received_bytes_ += batch_bytes_;
    // Data in the log saves a sync. But the rest of a log segment becomes garbage, so the cleaner
    // would soon copy all small files of a long stream again.
    const bool is_bulk = std::exchange(batch_data_bytes_, 0) >= kMinBulkDataBytes ||
                         batch_.size() == kMaxBatchRecordCount;
    const auto stream = is_bulk ? store::Stream::kBulk : store::Stream::kLog;
    commits_.submit(
        *volume_,
        [batch = std::exchange(batch_, {}), guard = guard_, hook = std::move(hook), stream,
         reservation = reservation_->take_bytes(std::exchange(batch_bytes_, 0))](
            Transaction& transaction) -> Result<> {
          TRY(guard(transaction));
          ChangeSet& changes = transaction.get_change_set();
          for (const auto& [inode, record] : batch)
            TRY(stage_record(changes, inode, record, stream));
          return run_hook(hook, transaction);
        });
    return {};
  }

  VolumePtr volume_;
  TransactionHook guard_;
  std::shared_ptr<store::SpaceReservation> reservation_;
  MutationGroup commits_{kMaxOutstandingBatchCount};
  bool has_header_ = false;
  bool has_base_ = false;
  std::optional<SnapshotId> reversal_base_;  // Until the header of the difference arrives.
  InodeId first_new_inode_{};
  InodeId inode_{};
  std::vector<Record> pending_changes_;  // Of a difference. They follow batch_.
  size_t pending_bytes_ = 0;
  std::vector<Record> batch_;
  uint64_t received_bytes_ = 0;
  size_t batch_bytes_ = 0;
  size_t batch_data_bytes_ = 0;
};

Receiver::Receiver(VolumePtr volume, TransactionHook guard,
                   std::shared_ptr<store::SpaceReservation> reservation)
    : implementation_(std::make_unique<Implementation>(std::move(volume), std::move(guard),
                                                       std::move(reservation))) {}

Receiver::~Receiver() = default;

Result<> Receiver::stage_reversal(SnapshotId base) { return implementation_->stage_reversal(base); }

Result<> Receiver::add_record(pb::StreamRecord record) {
  return implementation_->add_record(std::move(record));
}

Result<> Receiver::seal(const TransactionHook& hook) { return implementation_->seal(hook); }

uint64_t Receiver::get_received_bytes() const { return implementation_->get_received_bytes(); }

Result<SnapshotPin> publish_staged(const Volume& volume, const TransactionHook& hook) {
  SnapshotPin pin;
  TRY(volume.mutate_and_wait([&](Transaction& transaction) -> Result<> {
    TRY_ASSIGN(pin, publish_staging(transaction.get_change_set()));
    return run_hook(hook, transaction);
  }));
  return pin;
}

Result<> discard_staged(const Volume& volume, const TransactionHook& guard) {
  TRY(take_over_staging(volume, guard));
  return {};
}

}  // namespace cellfs::volume
