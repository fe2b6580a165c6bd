#include "volume/receiver.h"

#include "volume/mutation_group.h"
#include "volume/staging.h"

namespace cellfs::volume {
namespace {

// One commit. The log's thread applies it between users' commits.
constexpr size_t kMaxBatchRecordCount = 512;
constexpr size_t kMaxBatchDataBytes = 2 * kMiB;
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
  Implementation(VolumePtr volume, TransactionHook guard)
      : volume_(std::move(volume)), guard_(std::move(guard)) {}

  Result<> add_record(pb::StreamRecord record) {
    if (record.has_header() == has_header_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the first record, and no other, must be the header");
    }
    if (record.has_header()) {
      TRY_ASSIGN(guard_, take_over_staging(*volume_, guard_));
      has_header_ = true;
    }
    if (record.has_inode()) inode_ = InodeId{record.inode().attributes().inode()};
    batch_data_bytes_ += record.range().data().size();
    batch_.push_back({inode_, std::move(record)});
    if (batch_.size() == kMaxBatchRecordCount || batch_data_bytes_ >= kMaxBatchDataBytes)
      submit_batch({});
    return commits_.get_status();
  }

  Result<> seal(const TransactionHook& hook) {
    if (!has_header_) return make_error(ErrorCode::kInvalidArgument, "the stream has no header");
    TRY(commits_.wait_for_all());
    submit_batch([&hook](Transaction& transaction) {
      transaction.get_change_set().edit_metadata().mutable_staging()->set_is_sealed(true);
      return run_hook(hook, transaction);
    });
    return commits_.wait_for_all();
  }

 private:
  struct Record {
    InodeId inode;
    pb::StreamRecord record;
  };

  void submit_batch(TransactionHook hook) {
    const auto stream = std::exchange(batch_data_bytes_, 0) < kMinBulkDataBytes
                            ? store::Stream::kLog
                            : store::Stream::kBulk;
    commits_.submit(*volume_,
                    [batch = std::exchange(batch_, {}), guard = guard_, hook = std::move(hook),
                     stream](Transaction& transaction) -> Result<> {
                      TRY(guard(transaction));
                      ChangeSet& changes = transaction.get_change_set();
                      TRY(changes.get_state().get_store().check_free_space());
                      for (const auto& [inode, record] : batch)
                        TRY(stage_record(changes, inode, record, stream));
                      return run_hook(hook, transaction);
                    });
  }

  VolumePtr volume_;
  TransactionHook guard_;
  MutationGroup commits_{kMaxOutstandingBatchCount};
  bool has_header_ = false;
  InodeId inode_{};
  std::vector<Record> batch_;
  size_t batch_data_bytes_ = 0;
};

Receiver::Receiver(VolumePtr volume, TransactionHook guard)
    : implementation_(std::make_unique<Implementation>(std::move(volume), std::move(guard))) {}

Receiver::~Receiver() = default;

Result<> Receiver::add_record(pb::StreamRecord record) {
  return implementation_->add_record(std::move(record));
}

Result<> Receiver::seal(const TransactionHook& hook) { return implementation_->seal(hook); }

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
