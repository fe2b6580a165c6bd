#include "volume/receiver.h"

#include "volume/deferred_erasure.h"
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
      if (!reservation_) TRY(reserve_growth(record.header()));
    }
    if (has_base_) TRY(erase_dropped_pages(record));
    if (record.has_inode()) inode_ = InodeId{record.inode().attributes().inode()};
    batch_data_bytes_ += record.range().data().size();
    batch_bytes_ += record.ByteSizeLong();
    batch_.push_back({inode_, std::move(record)});
    if (batch_.size() == kMaxBatchRecordCount || batch_bytes_ >= kMaxBatchBytes)
      TRY(submit_batch({}));
    return commits_.get_status();
  }

  Result<> seal(const TransactionHook& hook) {
    if (!has_header_ || reversal_base_)
      return make_error(ErrorCode::kInvalidArgument, "the stream has no header");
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
    const NodeKey key = NodeKey::for_inode(inode);
    TRY_ASSIGN(const NodePtr base,
               volume_->get_state().get_node(key, kLiveView, ReadMode::kBlocking));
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
    const auto stream = std::exchange(batch_data_bytes_, 0) < kMinBulkDataBytes
                            ? store::Stream::kLog
                            : store::Stream::kBulk;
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
  InodeId inode_{};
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
