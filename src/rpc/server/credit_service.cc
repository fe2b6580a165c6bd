#include "rpc/server/credit_service.h"

#include <boost/container/small_vector.hpp>

#include "rpc/server/server_connection.h"

namespace cellfs::rpc {
namespace {

// The lock is held for under a microsecond, which is less than sleeping and waking costs.
std::unique_lock<std::mutex> acquire_lock(std::mutex& mutex) {
  std::unique_lock lock(mutex, std::try_to_lock);
  if (lock) return lock;
  for (const TimePoint end_time = Clock::now() + 5us; Clock::now() < end_time;) {
    if (lock.try_lock()) return lock;
  }
  lock.lock();
  return lock;
}

ServerConnection& get_connection(sched::CreditPool::Member& member) {
  return static_cast<ServerConnection&>(
      static_cast<CreditService::Member&>(member).get_connection());
}

}  // namespace

void CreditService::add_member(Member& member, PrincipalId user, const std::string& address) {
  const std::scoped_lock lock(mutex_);
  pool_.add_member(member, user, address);
}

void CreditService::remove_member(Member& member) {
  const std::scoped_lock lock(mutex_);
  pool_.remove_member(member, Clock::now());
}

void CreditService::apply_report(Shard& shard, Member& member, const sched::CreditReport& report) {
  std::unique_lock lock = acquire_lock(mutex_);
  const TimePoint now = Clock::now();  // Read under the lock, so that it never goes backwards.
  if (const auto grant = pool_.apply_report(member, report, now))
    get_connection(member).apply_grant(*grant);
  finish_change(std::move(lock), shard, now, &member);
}

void CreditService::distribute_grants(Shard& shard) {
  std::unique_lock lock = acquire_lock(mutex_);
  finish_change(std::move(lock), shard, Clock::now());
}

void CreditService::finish_change(std::unique_lock<std::mutex> lock, Shard& shard, TimePoint now,
                                  const Member* caller) {
  boost::container::small_vector<std::pair<std::shared_ptr<ServerConnection>, sched::Grant>, 8>
      grants;
  while (const auto entry = pool_.take_grant(now)) {
    ServerConnection& connection = get_connection(*entry->member);
    ++grant_count_;
    if (entry->member == caller) {
      connection.apply_grant(entry->grant);
    } else {
      grants.emplace_back(connection.shared_from_this(), entry->grant);
    }
  }
  // A heavy user waits on every loop.
  const size_t gated_user_count = gated_user_count_ / shard.get_context().options.thread_count;
  load_.set_count(std::max(pool_.get_waiting_user_count(), gated_user_count), now);
  link_delay_.store(pool_.get_link_window().get_delay(), std::memory_order_relaxed);
  window_bytes_.store(pool_.get_link_window().get_size(), std::memory_order_relaxed);
  const bool has_waiters = pool_.has_waiters();
  lock.unlock();
  if (has_waiters) shard.start_credit_timer(now);
  for (const auto& [connection, grant] : grants) connection->post_grant(grant);
}

void CreditService::collect_status(pb::ServerStatus& status) const {
  add_metric(status, "cellfs_rpc_link_delay_seconds", to_seconds(link_delay_.load()));
  add_metric(status, "cellfs_rpc_link_window_bytes", window_bytes_);
  add_metric(status, "cellfs_rpc_grants_total", grant_count_);
  add_metric(status, "cellfs_rpc_waiting_users", get_load(Clock::now()));
}

}  // namespace cellfs::rpc
