#include "fileserver/calls/session_table.h"

#include <algorithm>

namespace cellfs::fileserver {
namespace {

constexpr size_t kExaminedSessionCount = 256;

}  // namespace

std::shared_ptr<Session> SessionTable::find_session(const SessionKey& key) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = sessions_.find(key);
  return entry == sessions_.end() || entry->second->is_ended() ? nullptr : entry->second;
}

std::shared_ptr<Session> SessionTable::open_session(const SessionKey& key, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Session>& session = sessions_[key];
  if (!session || session->is_ended()) {
    session = std::make_shared<Session>(key, next_epoch_++, lease_duration_, now, records_);
    if (is_recalling_) session->recall_callbacks(now);
  }
  session_count_ = sessions_.size();
  return session;
}

void SessionTable::remove_idle_sessions(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const Duration timeout = sessions_.size() > kMaxIdleSessionCount ? lease_duration_ : kIdleTimeout;
  auto entry = sessions_.upper_bound(last_examined_key_);
  if (entry == sessions_.end()) entry = sessions_.begin();
  for (size_t count = 0; count < kExaminedSessionCount && entry != sessions_.end(); ++count) {
    last_examined_key_ = entry->first;
    entry =
        entry->second->end_if_expired(now - timeout) ? sessions_.erase(entry) : std::next(entry);
  }
  session_count_ = sessions_.size();
}

void SessionTable::start_recall(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  is_recalling_ = true;
  for (const auto& [key, session] : sessions_) {
    recall_sequences_[session] = session->recall_callbacks(now);
  }
}

bool SessionTable::is_recall_complete(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::none_of(recall_sequences_, [now](const auto& entry) {
    return entry.first->is_outstanding(entry.second, now);
  });
}

void SessionTable::finish_recall() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [session, sequence] : recall_sequences_) session->finish_recall();
}

}  // namespace cellfs::fileserver
