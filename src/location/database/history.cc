#include "location/database/history.h"

#include "base/clock.h"
#include "base/limits.h"

namespace cellfs::location {
namespace {

constexpr Duration kRequestRetention = 10min;
constexpr size_t kRetainedJobCount = 100'000;
constexpr size_t kRetainedAuditBytes = 32 * kMiB;

}  // namespace

const pb::RequestRecord* RequestTable::find(int32_t user, const pb::RequestId& id) const {
  const auto position = records_by_key_.find({user, id.client_id(), id.sequence()});
  return position == records_by_key_.end() ? nullptr : &*position->second;
}

bool RequestTable::is_obsolete(int32_t user, const pb::RequestId& id) const {
  const auto next = records_by_key_.upper_bound({user, id.client_id(), UINT64_MAX});
  if (next == records_by_key_.begin()) return false;
  const pb::RequestRecord& latest = *std::prev(next)->second;
  return latest.user() == user && latest.id().client_id() == id.client_id() &&
         id.sequence() < latest.id().first_pending_sequence();
}

size_t RequestTable::count_records(int32_t user) const {
  return std::distance(records_by_key_.lower_bound({user, 0, 0}),
                       records_by_key_.upper_bound({user, UINT64_MAX, UINT64_MAX}));
}

void RequestTable::add(pb::RequestRecord record) {
  const auto make_key = [&](uint64_t sequence) {
    return Key{record.user(), record.id().client_id(), sequence};
  };
  auto position = records_by_key_.lower_bound(make_key(0));
  const auto end = records_by_key_.lower_bound(make_key(record.id().first_pending_sequence()));
  while (position != end) {
    records_.erase(position->second);
    position = records_by_key_.erase(position);
  }
  const Key key = make_key(record.id().sequence());
  records_by_key_[key] = records_.insert(records_.end(), std::move(record));
}

void RequestTable::drop_expired(uint64_t elapsed_ns) {
  while (!records_.empty() &&
         Duration(elapsed_ns - records_.front().elapsed_ns()) > kRequestRetention) {
    const pb::RequestRecord& record = records_.front();
    records_by_key_.erase({record.user(), record.id().client_id(), record.id().sequence()});
    records_.pop_front();
  }
}

const pb::JobCompletion* JobHistory::find(uint64_t job_id) const {
  const auto position = records_by_id_.find(job_id);
  return position == records_by_id_.end() ? nullptr : position->second;
}

void JobHistory::add(pb::JobCompletion completion) {
  const pb::JobCompletion& record = records_.emplace_back(std::move(completion));
  records_by_id_[record.job_id()] = &record;
  if (records_.size() <= kRetainedJobCount) return;
  records_by_id_.erase(records_.front().job_id());
  records_.pop_front();
}

void AuditLog::add(pb::AuditRecord record) {
  byte_count_ += record.ByteSizeLong();
  records_.push_back(std::move(record));
  while (byte_count_ > kRetainedAuditBytes) {
    byte_count_ -= records_.front().ByteSizeLong();
    records_.pop_front();
  }
}

}  // namespace cellfs::location
