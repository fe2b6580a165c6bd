#include "client/write_behind/change_log.h"

#include <algorithm>

#include "base/log.h"

namespace cellfs::client {
namespace {

// The log grows while its changes become durable within this time, and otherwise shrinks.
constexpr Duration kTargetDelay = 1s;
constexpr size_t kMinBacklogBytes = 128 * kKiB;
// For each lease, because a laptop may have changed its network.
constexpr size_t kInitialBacklogBytes = 512 * kKiB;

}  // namespace

void ChangeLog::start_lease(uint64_t lease_token) {
  CHECK(is_empty());
  lease_token_ = lease_token;
  lease_index_ = first_index_;
  max_byte_count_ = kInitialBacklogBytes;
}

bool ChangeLog::absorb_write(const Change& change) {
  if (unsent_index_ == get_end_index() || !change.message.has_write()) return false;
  Change& last = changes_.back();
  const pb::WriteFile::Request& write = change.message.write();
  if (!last.message.has_write() || last.data_file != change.data_file ||
      last.message.write().offset() + last.count_data_bytes() != write.offset() ||
      last.count_data_bytes() + write.data().size() > kMaxBatchDataBytes) {
    return false;
  }
  last.message.mutable_write()->mutable_data()->append(write.data());
  last.message.set_version(change.message.version());
  last.message.set_time_ns(change.message.time_ns());
  last.file_size = change.file_size;
  last.quota_byte_count += change.quota_byte_count;
  return true;
}

const Change* ChangeLog::append_change(Change change, TimePoint now) {
  if (unsent_index_ == get_end_index()) unsent_time_ = now;
  byte_count_ += change.count_data_bytes();
  unsent_byte_count_ += change.count_data_bytes();
  quota_byte_count_ += change.quota_byte_count;
  creation_count_ += change.message.has_create() ? 1 : 0;
  return absorb_write(change) ? nullptr : &changes_.emplace_back(std::move(change));
}

bool ChangeLog::is_full() const {
  return changes_.size() >= kMaxBacklogChangeCount ||
         byte_count_ >= std::min(max_byte_count_, kMaxBacklogBytes - kMaxBatchDataBytes);
}

bool ChangeLog::can_send() const {
  return !has_failed_ && unsent_index_ < get_end_index() &&
         sent_batches_.size() < kMaxSentBatchCount;
}

std::optional<ChangeLog::Batch> ChangeLog::take_batch(TimePoint now) {
  if (!can_send()) return std::nullopt;
  if (now < unsent_time_ + kBatchDelay && unsent_index_ >= flush_index_ &&
      get_end_index() - unsent_index_ < kMaxBatchChangeCount &&
      unsent_byte_count_ < kMaxBatchDataBytes) {
    return std::nullopt;
  }
  Batch batch{.first_index = unsent_index_};
  batch.request.set_lease_token(lease_token_);
  batch.request.set_first_index(unsent_index_ - lease_index_);
  for (size_t byte_count = 0;
       unsent_index_ < get_end_index() && batch.request.changes_size() < kMaxBatchChangeCount;
       ++unsent_index_) {
    const Change& change = get_change(unsent_index_);
    byte_count += change.count_data_bytes();
    if (byte_count > kMaxBatchDataBytes) break;
    unsent_byte_count_ -= change.count_data_bytes();
    *batch.request.add_changes() = change.message;
  }
  sent_batches_[batch.first_index] = {.end_index = unsent_index_, .change_time = unsent_time_};
  unsent_time_ = std::max(unsent_time_, now - kBatchDelay);
  return batch;
}

TimePoint ChangeLog::get_wake_time() const {
  return can_send() ? unsent_time_ + kBatchDelay : TimePoint::max();
}

void ChangeLog::finish_batch(uint64_t first_index, Result<> result, TimePoint now) {
  SentBatch& batch = sent_batches_.at(first_index);
  has_failed_ |= !result;
  batch.result = std::move(result);
  size_t byte_count = 0;
  for (uint64_t index = first_index; index < batch.end_index; ++index)
    byte_count += get_change(index).count_data_bytes();
  max_byte_count_ =
      now < batch.change_time + kTargetDelay
          ? std::min(max_byte_count_ + byte_count, kMaxBacklogBytes)
          : std::max(max_byte_count_ - std::min(max_byte_count_, byte_count), kMinBacklogBytes);
}

ChangeLog::Batch ChangeLog::split_batch(Batch& batch, int applied_count) {
  Batch rest{.first_index = batch.first_index + applied_count};
  rest.request.set_lease_token(lease_token_);
  rest.request.set_first_index(rest.first_index - lease_index_);
  auto& changes = *batch.request.mutable_changes();
  for (int index = applied_count; index < changes.size(); ++index)
    *rest.request.add_changes() = std::move(changes[index]);
  changes.DeleteSubrange(applied_count, changes.size() - applied_count);
  SentBatch& sent_batch = sent_batches_.at(batch.first_index);
  sent_batches_[rest.first_index] = sent_batch;
  sent_batch.end_index = rest.first_index;
  return rest;
}

const Change* ChangeLog::find_stored_change() const {
  if (sent_batches_.empty()) return nullptr;
  const std::optional<Result<>>& result = sent_batches_.begin()->second.result;
  return result && *result ? &changes_.front() : nullptr;
}

void ChangeLog::pop_change() {
  const Change& change = changes_.front();
  byte_count_ -= change.count_data_bytes();
  quota_byte_count_ -= change.quota_byte_count;
  creation_count_ -= change.message.has_create() ? 1 : 0;
  changes_.pop_front();
  if (++first_index_ == sent_batches_.begin()->second.end_index)
    sent_batches_.erase(sent_batches_.begin());
}

std::optional<ChangeLog::Loss> ChangeLog::take_loss() {
  const auto is_finished = [](const auto& entry) { return entry.second.result.has_value(); };
  if (!has_failed_ || !std::ranges::all_of(sent_batches_, is_finished)) return std::nullopt;
  const std::optional<Result<>>& result = sent_batches_.begin()->second.result;
  CHECK(result && !*result);
  Loss loss{.changes = {std::make_move_iterator(changes_.begin()),
                        std::make_move_iterator(changes_.end())},
            .error = result->error()};
  const uint64_t end_index = get_end_index();
  *this = {};
  first_index_ = unsent_index_ = end_index;
  return loss;
}

}  // namespace cellfs::client
