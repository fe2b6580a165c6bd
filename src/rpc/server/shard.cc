#include "rpc/server/shard.h"

#include "base/cpu_time.h"
#include "rpc/server/server_connection.h"
#include "runtime/cpu_partition.h"

namespace cellfs::rpc {
namespace {

constexpr Duration kHeartbeatInterval = 250ms;
constexpr PrincipalId kUnauthenticatedUser{0};
// A user with no more connections than this on a thread never loses one to a newcomer.
constexpr size_t kProtectedConnectionCount = 4;
// An eviction scans every account, so evictions get at most a tenth of a thread's time.
constexpr int kEvictionTimeFactor = 10;
constexpr Duration kEvictionBurst = 500ms;
// Lets a lone user send the largest frame.
constexpr size_t kMinimumMemoryBudget = 4 * kMaxFrameBytes;

thread_local const Shard* current_shard = nullptr;

}  // namespace

Shard::Shard(std::shared_ptr<ServerContext> context, size_t index)
    : context_(std::move(context)),
      index_(index),
      memory_budget_(
          std::max(context_->options.memory_budget_bytes / context_->options.thread_count,
                   kMinimumMemoryBudget)),
      handshake_account_(
          std::make_shared<Account>(sched::FairQueue::Flow(sched::kMaxHandshakeShare))),
      accounts_{{kUnauthenticatedUser, handshake_account_}},
      handshakes_(sched::kHandshakeSlotCount) {}

void Shard::run() {
  current_shard = this;
  publish_heartbeat();
  loop_.run();
  for (const auto& [user, account] : auto(accounts_)) {
    for (const auto& connection : auto(account->connections)) connection->close();
  }
  current_shard = nullptr;
}

void Shard::stop() {
  const std::scoped_lock lock(stop_mutex_);
  is_stopped_ = true;
  loop_.stop();
}

bool Shard::post(Callback callback) {
  const std::scoped_lock lock(stop_mutex_);
  if (!is_stopped_) loop_.post(std::move(callback));
  return !is_stopped_;
}

bool Shard::is_current_thread() const { return current_shard == this; }

void Shard::publish_heartbeat() {
  metrics_.memory_bytes = memory_budget_.get_used_bytes();
  metrics_.waiting_connection_count = scheduler_.get_waiting_count();
  metrics_.next_heartbeat_time = Clock::now() + kHeartbeatInterval;
  heartbeat_timer_.start_at(metrics_.next_heartbeat_time, [this] { publish_heartbeat(); });
}

void Shard::add_connection(FileDescriptor socket, const ClientDigests& digests,
                           bool is_over_limit) {
  const auto connection = std::make_shared<ServerConnection>(shared_from_this(), handshake_account_,
                                                             std::move(socket), digests);
  handshake_account_->connections.insert(connection);
  if (is_over_limit && !evict_within_budget()) {
    connection->evict(pb::REFUSAL_REASON_CONNECTION_LIMIT);
  }
}

// Each new client brings a backlog of light calls, so this also paces those.
void Shard::update_handshake_share(Duration light_wait) {
  get_handshake_flow().set_minimum_share(light_wait > sched::kMaxWaitBesideHandshakes
                                             ? sched::kMinHandshakeShare
                                             : sched::kMaxHandshakeShare);
}

void Shard::record_user_time(Account& account, Duration time, TimePoint input_time) {
  const bool is_user_heavy = input_time < account.heavy_end_time;
  if (is_user_heavy && input_time >= account.next_heavy_sample_time) {
    account.next_heavy_sample_time = input_time + CpuPartition::kUpdateInterval;
    ++metrics_.heavy_user_sample_count;
  }
  // The only writer needs no locked instruction.
  std::atomic<int64_t>& total = is_user_heavy ? metrics_.heavy_time_ns : metrics_.light_time_ns;
  total.store(total + time / 1ns, std::memory_order_relaxed);
}

void Shard::record_connection_refusal(pb::RefusalReason reason) {
  ++metrics_.refusal_counts[reason];
  for (const auto& sample : samples_) ++sample->get_handshake_usage().refusal_counts[reason];
}

bool Shard::evict_within_budget() {
  const TimePoint now = Clock::now();
  if (next_eviction_time_ > now + kEvictionBurst) return false;
  const Duration start_cpu_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  const bool has_evicted = evict_surplus_connection();
  const Duration cost = read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time;
  next_eviction_time_ = std::max(next_eviction_time_, now) + kEvictionTimeFactor * cost;
  return has_evicted;
}

bool Shard::evict_surplus_connection() {
  const auto& connections = std::ranges::max_element(accounts_, {}, [](const auto& entry) {
                              return entry.second->connections.size();
                            })->second->connections;
  if (connections.size() <= kProtectedConnectionCount) return false;
  const auto oldest =
      std::ranges::min_element(connections, {}, &ServerConnection::get_receive_time);
  (*oldest)->evict(pb::REFUSAL_REASON_CONNECTION_LIMIT);
  return true;
}

std::shared_ptr<Account> Shard::adopt_connection(ServerConnection& connection,
                                                 const auth::Identity& identity) {
  std::shared_ptr<Account>& account = accounts_[identity.user];
  if (!account) {
    account = std::make_shared<Account>();
    account->user = identity.user;
    account->name = identity.name;
    apply_cap(*account);
  }
  account->connections.insert(connection.shared_from_this());
  return account;
}

void Shard::release_connection(ServerConnection& connection, Account& account) {
  account.connections.erase(connection.shared_from_this());
  add_memory_usage(account, 0);
}

void Shard::add_memory_usage(Account& account, int64_t change_bytes) {
  account.memory_bytes += change_bytes;
  memory_budget_.add_usage(change_bytes);
  if (change_bytes > 0 && memory_budget_.is_exceeded() &&
      !std::exchange(is_eviction_scheduled_, true)) {
    loop_.defer([this] { evict_largest_connections(); });
  }
  // Calls in progress keep an account, so that reconnecting does not reset it.
  if (account.memory_bytes == 0 && account.connections.empty() &&
      &account != handshake_account_.get()) {
    accounts_.erase(account.user);
  }
}

std::optional<sched::Resource> Shard::find_lacking_resource(const Account& account,
                                                            TimePoint now) const {
  if (now < account.cap_end_time) return sched::Resource::kUserCap;
  const sched::CallLimit& limit = account.call_limit;
  if (limit.count_free_calls(now) <=
      (account.lacking_resource ? limit.get_max_call_count(now) / 4 : 0))
    return sched::Resource::kDisk;
  if (account.memory_bytes > 0 &&
      !memory_budget_.can_admit(account.memory_bytes * 3 / 2, pb::CALL_CLASS_USER))
    return sched::Resource::kMemory;
  // Lease calls need no credit, but the user's own mutations cause them.
  if (account.flow.get_entry_count() > sched::kLoopBurst / sched::kTurnDuration &&
      !scheduler_.is_light(account.flow))
    return sched::Resource::kCpu;
  return std::nullopt;
}

void Shard::update_suspension(const std::shared_ptr<Account>& account, TimePoint now) {
  const bool was_suspended = account->lacking_resource.has_value();
  account->lacking_resource = find_lacking_resource(*account, now);
  const bool is_suspended = account->lacking_resource.has_value();
  if (is_suspended == was_suspended) return;
  if (is_suspended) {
    suspended_accounts_.push_back(account);
    start_credit_timer(now);
  } else {
    std::erase(suspended_accounts_, account);
  }
  gate_.get_queue().set_suspended(account->gate_flow, is_suspended);
}

void Shard::track_gated_users(TimePoint now) {
  const int64_t user_count = gate_.get_queue().get_waiting_flow_count();
  if (user_count > 0) start_credit_timer(now);
  if (const int64_t change = user_count - std::exchange(gated_user_count_, user_count))
    context_->credits.add_gated_users(change);
}

void Shard::start_credit_timer(TimePoint now) {
  if (credit_timer_.get_expiry_time() != TimePoint::max()) return;
  credit_timer_.start_at(now + sched::kProbeInterval, [this] {
    for (const auto& account : auto(suspended_accounts_)) update_suspension(account, Clock::now());
    if (!suspended_accounts_.empty()) start_credit_timer(Clock::now());
    sched::CreditExchange::admit_connections(gate_, Clock::now());
    track_gated_users(Clock::now());
    context_->credits.distribute_grants(*this);
  });
}

void Shard::evict_largest_connections() {
  is_eviction_scheduled_ = false;
  std::vector<std::tuple<int64_t, size_t, std::shared_ptr<ServerConnection>>> candidates;
  for (const auto& [user, account] : accounts_) {
    for (const auto& connection : account->connections) {
      const size_t size = connection->get_buffer_size();
      if (size > 0) candidates.emplace_back(account->memory_bytes, size, connection);
    }
  }
  std::ranges::sort(candidates, std::greater());
  for (const auto& [account_size, size, connection] : candidates) {
    if (memory_budget_.is_exceeded()) connection->evict(pb::REFUSAL_REASON_SLOW_CLIENT);
  }
}

void Shard::set_caps(RateCapsByUser caps) {
  caps_ = std::move(caps);
  for (const auto& [user, account] : accounts_) apply_cap(*account);
}

void Shard::apply_cap(Account& account) const {
  const auto entry = caps_.find(account.name);
  const bool is_capped = entry != caps_.end() && account.user != auth::kServerUser;
  account.cap = is_capped ? entry->second : nullptr;
  account.cap_end_time = {};  // The next call computes it from the new cap.
}

}  // namespace cellfs::rpc
