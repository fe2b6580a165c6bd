// The decisions of a move, without I/O.
//
// Only the source's durable handoff lets the target serve, and it names the claim under which the
// target sealed its copy. So at most one server serves, and it has every acknowledged write. An
// attempt that ends without that commit is aborted, because its fencing number is never used again.
#pragma once

#include "base/checksum.h"
#include "base/clock.h"
#include "base/limits.h"
#include "fileserver/volumes/local_status.h"
#include "proto/transfer.pb.h"

namespace cellfs::fileserver {

inline constexpr Duration kMaxHandoffDuration = 1s;
inline constexpr size_t kMaxRecordsPartBytes = 256 * kKiB;

// The server is then both ends of the protocol, and the source's copy is its read-write one.
inline bool is_move_within_server(const pb::Job& job) {
  return job.kind() == pb::JOB_KIND_MOVE && job.server() == job.target_server();
}

inline bool is_published_by(const pb::CopyState& state, uint64_t job_id) {
  return state.phase() == pb::COPY_PHASE_ACTIVE && state.job_id() == job_id;
}

// A source that has lost its disk or its latest commits must ask the target.
inline bool may_have_handed_off(const std::optional<LocalCopyStatus>& source) {
  return !source || !source->partition_health || source->state.is_rolled_back() ||
         source->state.phase() == pb::COPY_PHASE_HANDED_OFF;
}

// Refuses a StageMove that was delayed past a later one.
inline Result<> check_stage_order(const LocalVolumeStatus& target,
                                  const pb::StageMove::Request& request) {
  const auto is_later = [&](const pb::CopyState& state) {
    return state.job_id() != request.job_id()
               ? state.job_id() > request.job_id()
               : request.fencing_number() != 0 && state.fencing_number() > request.fencing_number();
  };
  const auto has_arrived = [&](const pb::CopyState& state) {
    return state.job_id() != request.job_id() ? state.job_id() > request.job_id()
                                              : state.phase() != pb::COPY_PHASE_HANDED_OFF;
  };
  if ((target.read_write && has_arrived(target.read_write->state)) ||
      (target.incoming && is_later(target.incoming->state))) {
    return make_error(ErrorCode::kConflict, "the target is past this step of job {}",
                      request.job_id());
  }
  return {};
}

inline pb::DecideMove::Request make_decision(const pb::VolumeEntry& entry,
                                             const pb::CopyState& source) {
  pb::DecideMove::Request decision;
  decision.set_volume_id(entry.id());
  decision.set_job_id(entry.job().id());
  if (source.phase() == pb::COPY_PHASE_HANDED_OFF && source.job_id() == entry.job().id()) {
    decision.set_fencing_number(source.fencing_number());
  }
  return decision;
}

// A copy that was handed off had no later changes to lose.
inline void mark_rolled_back(pb::CopyState& state) {
  if (state.phase() != pb::COPY_PHASE_HANDED_OFF) state.set_is_rolled_back(true);
}

inline void mark_sealed(pb::CopyState& target, const pb::StageMove::Request& request) {
  target.set_fencing_number(request.fencing_number());
  target.set_is_rolled_back(request.is_rolled_back());
  target.set_is_removed(request.is_removed());
  target.set_last_use_time_ns(request.last_use_time_ns());
}

// Puts the part of `records` that follows the request's current part into it.
inline void set_next_records_part(pb::StageMove::Request& request, const std::string& records) {
  const size_t offset = request.records_offset() + request.records().size();
  request.set_records_offset(offset);
  request.set_records(records.substr(offset, kMaxRecordsPartBytes));
  request.set_has_more_records(offset + request.records().size() < records.size());
  if (!request.has_more_records()) request.set_records_checksum(compute_checksum(records));
}

// Fails at the last part if a delayed part of another attempt, or a restart, came in between.
inline Result<> add_records_part(std::string& records, const pb::StageMove::Request& request) {
  records.resize(std::min<uint64_t>(records.size(), request.records_offset()));
  records += request.records();
  if (request.has_more_records() || request.records_offset() == 0 ||
      compute_checksum(records) == request.records_checksum()) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "the records of job {} are incomplete",
                    request.job_id());
}

enum class TargetAction { kConfirm, kPublish, kDiscard, kRefuse };

inline TargetAction plan_target_action(const LocalVolumeStatus& target,
                                       const pb::DecideMove::Request& decision) {
  if (target.read_write && is_published_by(target.read_write->state, decision.job_id())) {
    return TargetAction::kConfirm;
  }
  if (!target.incoming || target.incoming->state.job_id() != decision.job_id()) {
    return TargetAction::kRefuse;
  }
  const bool is_handed_off = decision.fencing_number() != 0 &&
                             decision.fencing_number() == target.incoming->state.fencing_number();
  return is_handed_off ? TargetAction::kPublish : TargetAction::kDiscard;
}

// Writers that keep up with the transfer would leave too much for any handoff. So after each large
// round that has not halved the difference, their mutations pause for twice as long.
class WriterThrottle {
 public:
  static constexpr Duration kRunDuration = 10ms;  // Between two pauses.
  static constexpr Duration kMaxPauseDuration = 640ms;
  static constexpr uint64_t kMinRoundBytes = 32 * kMiB;

  void finish_round(uint64_t sent_bytes) {
    if (sent_bytes >= kMinRoundBytes && sent_bytes > previous_bytes_ / 2)
      pause_duration_ = std::clamp(2 * pause_duration_, 4 * kRunDuration, kMaxPauseDuration);
    previous_bytes_ = sent_bytes;
  }
  Duration get_pause_duration() const { return pause_duration_; }

 private:
  uint64_t previous_bytes_ = UINT64_MAX;
  Duration pause_duration_{};
};

// Decides when little enough is left to send under the claim. The last difference takes about as
// long as the one before it, because that is how long its changes had to accumulate.
class CopyRounds {
 public:
  static constexpr Duration kShortRound = 15ms;
  static constexpr int kMaxStalledRoundCount = 3;

  // Returns whether to hand off after a round that took `duration`.
  bool finish_round(Duration duration) {
    if (duration > shortest_ / 4 * 3) ++stalled_count_;
    shortest_ = std::min(shortest_, duration);
    return duration <= kShortRound || stalled_count_ >= kMaxStalledRoundCount;
  }

 private:
  Duration shortest_ = Duration::max();
  int stalled_count_ = 0;
};

}  // namespace cellfs::fileserver
