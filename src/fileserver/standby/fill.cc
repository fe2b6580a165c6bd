#include "fileserver/standby/fill.h"

#include <type_traits>
#include <utility>
#include <vector>

#include "fileserver/jobs/cancellation.h"
#include "fileserver/jobs/move.h"
#include "fileserver/jobs/move_protocol.h"
#include "fileserver/jobs/pull.h"
#include "fileserver/standby/standby_control.h"
#include "volume/mirrored_commit.h"
#include "volume/size_estimate.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kCallTimeout = 60s;
// The mirror can queue what changes during a smaller round.
constexpr uint64_t kMinRepeatedRoundBytes = 4 * kMiB;

Result<> check_fill_status(const FillTarget& target) {
  if (target.link->get_stall_duration() < kMaxStandbyStallDuration) return target.check_status();
  return make_error(ErrorCode::kOffline, "a disk of {} does not answer", target.link->get_server());
}

class StandbyFiller {
 public:
  StandbyFiller(Context& context, LocalVolume& local, const FillTarget& target,
                rpc::Channel& channel)
      : context_(context),
        local_(local),
        target_(target),
        channel_(channel),
        check_status_(std::bind_front(check_fill_status, std::cref(target))),
        copy_(local.read_write) {}

  Task<Result<>> fill_next_copy() {
    CO_TRY(co_await prepare_copy(/*needs_full_copy=*/false));
    CO_TRY(co_await send_until_converged());
    // A step without a source makes a full copy replace the previous one.
    CO_TRY(co_await call_standby<pb::FillStandby>({}, kCallTimeout));
    co_return {};
  }

  Task<Result<>> fill_copy(std::shared_ptr<MirroredVolume> mirrored, bool needs_full_copy) {
    CO_TRY(co_await prepare_copy(needs_full_copy));
    // A round removes kEvictionLabel. No mirrored commit may label a snapshot that was not sent.
    if (volume::estimate_stored_bytes(copy_.volume->get_info().usage) >= kMinRepeatedRoundBytes ||
        get_labelled_snapshot(*copy_.get_metadata(), kEvictionLabel) != SnapshotId{}) {
      CO_TRY(co_await send_until_converged());
    }
    CO_TRY(co_await send_round([&](volume::Transaction& transaction) {
      return volume::attach_mirror(transaction, mirrored->stream->mirror);
    }));
    CO_TRY(co_await send_records());
    pb::FillStandby::Request request;
    request.set_job_id(copy_.get_state().job_id());
    request.set_link_id(target_.link->get_id());
    CO_TRY_ASSIGN(const auto reply, co_await call_standby<pb::FillStandby>(request, kCallTimeout));
    mirrored->standby_store = reply.store();
    co_return target_.link->add_volume(mirrored);
  }

 private:
  Task<Result<>> send_until_converged() {
    CO_TRY_ASSIGN(const uint64_t round_bytes, co_await send_round({}));
    if (round_bytes < kMinRepeatedRoundBytes) co_return {};
    co_return co_await run_copy_rounds(context_, local_, throttle_,
                                       [this] { return send_round({}); });
  }

  template <typename Method>
  ReplyTask<Method> call_standby(Method::Request request, Duration timeout) {
    request.set_volume_id(std::to_underlying(local_.id));
    request.set_attachment_id(target_.attachment_id);
    while (true) {
      auto reply = co_await run_interruptible(
          context_.loop, send_request<Method>(channel_, request, Clock::now() + timeout),
          check_status_);
      // A standby that is not ready must not keep this fill's permit from the others.
      if (reply || reply.error().code != ErrorCode::kBusy ||
          std::is_same_v<Method, pb::PrepareStandby>)
        co_return reply;
      co_await context_.loop.sleep_for(reply.error().retry_delay);
    }
  }

  // Pins the snapshots in (after, last].
  std::vector<volume::SnapshotPin> pin_snapshots(uint64_t after, uint64_t last) const {
    std::vector<volume::SnapshotPin> pins;
    const auto metadata = copy_.get_metadata();
    for (const pb::Snapshot& snapshot : metadata->snapshots()) {
      if (snapshot.id() <= after || snapshot.id() > last) continue;
      if (const auto pin = copy_.volume->pin_snapshot(SnapshotId{snapshot.id()}))
        pins.push_back(*pin);
    }
    return pins;
  }

  // The standby does not need that snapshot, whose data may have been deleted since.
  bool has_only_eviction_label(const volume::SnapshotPin& pin) const {
    const auto metadata = copy_.get_metadata();
    const pb::Snapshot* snapshot = volume::find_snapshot(*metadata, kEvictionLabel);
    return snapshot != nullptr && snapshot->id() == pin->id() && snapshot->labels().size() == 1;
  }

  Task<Result<>> prepare_copy(bool needs_full_copy) {
    const auto pins = pin_snapshots(0, needs_full_copy ? 0 : UINT64_MAX);
    pb::PrepareStandby::Request request;
    request.set_term(target_.term);
    request.set_incarnation(copy_.get_metadata()->volume().incarnation());
    request.set_version(copy_.volume->get_info().usage.version);
    const auto metadata = copy_.get_metadata();  // A pin has no labels.
    request.set_first_comparable_epoch(metadata->first_comparable_epoch());
    for (const volume::SnapshotPin& pin : pins) {
      const pb::Snapshot* labelled = volume::find_snapshot(*metadata, SnapshotId{pin->id()});
      *request.add_snapshots() =
          labelled != nullptr && !has_only_eviction_label(pin) ? *labelled : *pin;
    }
    CO_TRY_ASSIGN(const auto reply,
                  co_await call_standby<pb::PrepareStandby>(request, kTransferTimeout));
    for (const volume::SnapshotPin& pin : pins) {
      if (pin->id() == reply.base_snapshot_id()) base_ = pin;
    }
    co_return co_await context_.volumes.commit(copy_, [&](volume::Transaction& transaction) {
      transaction.raise_epoch(reply.epoch());
      return Result<>{};
    });
  }

  // Sends the current contents and the snapshots before them. `hook` runs in the last one's commit.
  Task<Result<uint64_t>> send_round(volume::TransactionHook hook) {
    volume::SnapshotPin newest;
    CO_TRY(
        co_await context_.volumes.commit(copy_, [&](volume::Transaction& transaction) -> Result<> {
          TRY_ASSIGN(newest, transaction.create_snapshot());
          return volume::run_hook(hook, transaction);
        }));
    CO_TRY(co_await run_interruptible(context_.loop, context_.standbys->register_positions(),
                                      check_status_));
    uint64_t sent_bytes = 0;
    for (const volume::SnapshotPin& pin : pin_snapshots(base_ ? base_->id() : 0, newest->id())) {
      if (pin->id() != newest->id() && has_only_eviction_label(pin)) continue;
      pb::FillStandby::Request request;
      *request.mutable_source() = make_source(context_, copy_, SnapshotId{pin->id()});
      request.set_required_bytes(volume::estimate_stored_bytes(copy_.volume->get_info().usage));
      CO_TRY_ASSIGN(const auto reply,
                    co_await call_standby<pb::FillStandby>(request, kTransferTimeout));
      sent_bytes += reply.received_bytes();
      base_ = pin;
    }
    CO_TRY(co_await context_.volumes.commit(copy_, [&](volume::Transaction& transaction) {
      transaction.remove_label(kEvictionLabel);
      return transaction.set_label(kStandbyLabel, SnapshotId{newest->id()});
    }));
    co_return sent_bytes;
  }

  // They may include later commits than the snapshot. Repeating those commits changes nothing.
  Task<Result<>> send_records() {
    const WorkKind kind = choose_transfer_kind(local_, target_.link->get_server());
    CO_TRY_ASSIGN(pb::VolumeRecords records,
                  co_await context_.workers.run_work(
                      *copy_.partition, kind, [this] { return copy_.volume->export_records(); }));
    const auto move_part = [](auto& source, auto& part) {
      for (size_t byte_count = 0; !source.empty() && byte_count < kMaxRecordsPartBytes;
           source.RemoveLast()) {
        byte_count += source.rbegin()->ByteSizeLong();
        *part.Add() = std::move(*source.rbegin());
      }
    };
    while (!records.records().empty() || !records.requests().empty()) {
      pb::FillStandby::Request request;
      move_part(*records.mutable_records(), *request.mutable_records()->mutable_records());
      move_part(*records.mutable_requests(), *request.mutable_records()->mutable_requests());
      CO_TRY(co_await call_standby<pb::FillStandby>(std::move(request), kCallTimeout));
    }
    co_return {};
  }

  Context& context_;
  LocalVolume& local_;
  const FillTarget& target_;
  rpc::Channel& channel_;
  std::function<Result<>()> check_status_;
  StoredCopy copy_;
  std::shared_ptr<WriterThrottle> throttle_ = std::make_shared<WriterThrottle>();
  volume::SnapshotPin base_;  // The newest that the standby has confirmed.
};

}  // namespace

Task<Result<>> fill_standby(Context& context, LocalVolume& local, FillTarget target,
                            std::shared_ptr<MirroredVolume> mirrored, bool needs_full_copy) {
  CO_TRY_ASSIGN(rpc::Channel* const channel, context.peers.get_channel(target.link->get_server()));
  StandbyFiller filler(context, local, target, *channel);
  Result<> filled = co_await filler.fill_copy(mirrored, needs_full_copy);
  if (!filled) mirrored->get_mirror().detach(/*is_acknowledgeable=*/true);
  co_return filled;
}

Task<Result<>> fill_next_standby(Context& context, LocalVolume& local, FillTarget target) {
  CO_TRY_ASSIGN(rpc::Channel* const channel, context.peers.get_channel(target.link->get_server()));
  StandbyFiller filler(context, local, target, *channel);
  co_return co_await filler.fill_next_copy();
}

Result<> take_optional_snapshot(volume::Transaction& transaction, const std::string& label) {
  const pb::VolumeMetadata& metadata = transaction.get_metadata();
  const auto& snapshots = metadata.snapshots();
  if (metadata.has_lost_metadata() || metadata.has_staging() ||
      !metadata.erasing_inodes().empty() || snapshots.empty() ||
      snapshots.size() >= volume::kMaxSnapshotCount ||
      snapshots.rbegin()->volume_version() == transaction.get_usage().version) {
    return {};
  }
  TRY_ASSIGN(const volume::SnapshotPin pin, transaction.create_snapshot());
  return transaction.set_label(label, SnapshotId{pin->id()});
}

Task<Result<>> advance_standby_base(Context& context, StoredCopy copy) {
  return context.volumes.commit(std::move(copy), [](volume::Transaction& transaction) -> Result<> {
    TRY_ASSIGN(const volume::SnapshotPin pin, transaction.create_snapshot());
    return transaction.set_label(kStandbyLabel, SnapshotId{pin->id()});
  });
}

Task<Result<>> drop_standby_base(Context& context, StoredCopy copy) {
  return context.volumes.commit(std::move(copy), [](volume::Transaction& transaction) {
    transaction.remove_label(kStandbyLabel);
    return Result<>{};
  });
}

bool needs_standby_base_space(const StoredCopy& copy) {
  if (!copy.partition->is_nearly_full()) return false;
  const volume::VolumeInfo info = copy.volume->get_info();
  const pb::Snapshot* const base = volume::find_snapshot(*info.metadata, kStandbyLabel);
  return base != nullptr && base->volume_version() != info.usage.version;
}

}  // namespace cellfs::fileserver
