// Runs both sides' state machines of the exclusive lease against models of the kernel, the write
// queues and the network. Each file is one page, with two counters for each client, and has one
// exclusive lock.
#include <array>
#include <deque>
#include <list>
#include <random>

#include "client/exclusive_lease.h"
#include "fileserver/calls/exclusive_leases.h"
#include "fileserver/calls/hold_table.h"
#include "support/simulation.h"
#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

using Action = client::ExclusiveLease::Action;

constexpr size_t kClientCount = 3;
constexpr size_t kFileCount = 3;
constexpr VolumeId kVolume{1};
constexpr uint64_t kPageBytes = 4096;
constexpr Duration kTick = 5ms;
constexpr Duration kFaultDuration = 120s;
constexpr Duration kRecallInterval = 250ms;
constexpr Duration kRenewalInterval = 5s;
// The longest that a page fault or a write may wait while no machine is faulty.
constexpr Duration kMaxHealthyWait = 10s;

// Deliberate protocol errors, which show that the checker can fail.
enum class Defect {
  kNone,
  kNoCycleDetection,
  kNoVolumeFlush,
  kReleaseInsteadOfDowngrade,
  kNoFencing,
  kNoCheckOfLateWriteBack,
  kNoCheckOfFillVersion,
  kNoExpiryAtClient,
  kLeasesLostAtRestart,
  kNoHoldAfterRestart,
  kNoRecallOfWrite,
  kNoLockTransfer,
  kNoRecallOfDelegation,
  kNoExpiryOfDelegation,
};

// With locks, each file's users change every few seconds, so that it often has only one.
enum class Workload { kPages, kPagesAndLocks };

enum class Violation {
  kUndoneChange,   // A counter at the server went back.
  kSilentLoss,     // A store vanished without a refusal.
  kStaleMapping,   // A running mount showed a page that another client had changed.
  kEarlyHandover,  // A holder saw a page that publishes writes that the server lacks.
  kUnfairRefusal,  // A client lost a lease that had not expired.
  kStall,
  kDoubleLock,  // A client got a lock that another one had not lost.
};

struct Counters {
  std::set<Violation> violations;
  size_t store_count = 0;
  size_t downgrade_count = 0;
  size_t fence_count = 0;
  size_t refused_write_back_count = 0;
  size_t accepted_late_write_back_count = 0;
  size_t refused_late_write_back_count = 0;
  size_t surviving_lease_count = 0;  // Across a restart, move or failover.
  size_t local_lock_count = 0;
  size_t transferred_lock_count = 0;
  size_t lost_lock_count = 0;
  size_t surviving_delegation_count = 0;
};

using FileCounts = std::array<uint64_t, kFileCount>;

struct Page {
  std::array<uint64_t, kClientCount> stores{};
  std::array<uint64_t, kClientCount> writes{};
  std::array<FileCounts, kClientCount> published_writes{};  // At each client's last store.
  uint64_t data_version = 1;
};

enum class Method { kWrite, kWriteBack, kSetLease, kSetLock, kRenewHold };

// It is repeated until it is answered, and executes at most once.
struct Call {
  enum class Stage { kRequest, kParked, kReply };

  size_t client = 0;
  size_t file = 0;
  Method method = Method::kWrite;
  pb::LockMode mode = pb::LOCK_MODE_UNLOCKED;
  Action action = Action::kAcquire;
  Page page;
  uint64_t token = 0;
  TimePoint start_time;
  bool requests_delegation = false;
  std::optional<pb::LockMode> transferred_mode;

  Stage stage = Stage::kRequest;
  TimePoint due_time;
  std::unique_ptr<LeaseWaitGraph::Edge> wait;
  std::optional<bool> has_succeeded;
  bool has_conflict = false;
  bool is_delegated = false;
  uint64_t previous_data_version = 0;
  uint64_t data_version = 0;
};

struct Recall {
  size_t client = 0;
  size_t file = 0;
  bool is_in_cycle = false;
  TimePoint due_time;
};

// A WRITE request of the kernel.
struct WriteBack {
  Page page;
  bool is_withheld = false;  // No purge waits for it.
  TimePoint arrival_time;
  FileCounts dependencies{};  // Counts of queued writes.
  std::optional<uint64_t> user;
  bool is_late = false;
};

struct MountedFile {
  client::ExclusiveLease lease;
  uint64_t token = 0;
  TimePoint expiry;
  TimePoint renewal_time;
  std::map<Action, FileCounts> actions;  // In progress, with the queued writes that they await.

  std::optional<Page> page;  // The kernel's.
  bool is_dirty = false;
  std::optional<WriteBack> write_back;
  std::optional<uint64_t> fault_user;
  TimePoint fault_time;
  std::optional<Page> cached_page;  // The daemon's. Its invalidation may be late.

  std::deque<std::pair<Method, Page>> queue;
  bool has_sent_write = false;
  uint64_t queued_count = 0;
  uint64_t finished_count = 0;

  uint64_t store_count = 0;
  uint64_t write_count = 0;
  bool is_fenced = false;    // Since the last grant.
  bool has_refusal = false;  // Since the last fill.

  std::list<Call> lock_calls;  // Unsent, because they go one at a time.
  bool has_sent_lock_call = false;
  bool has_lock = false;
  bool is_lock_fenced = false;                 // Since the server began its token.
  std::optional<TimePoint> lock_request_time;  // The program waits to lock or unlock.
  bool is_lock_request_sent = false;
  bool uses_pages = true;
  bool uses_lock = false;
};

struct Client {
  std::array<MountedFile, kFileCount> files;
  TimePoint freeze_end;  // Its programs still store to the pages that they have.
  TimePoint partition_end;
};

struct StoredFile {
  Page page;
  pb::LockRecord locks;
};

SessionKey make_session(size_t client) { return {SessionId{client + 1}, PrincipalId{1}}; }
size_t get_client(const SessionKey& session) { return std::to_underlying(session.session) - 1; }
ObjectKey make_key(size_t file) { return {kVolume, InodeId{file + 1}}; }

pb::FileLock make_lock(pb::LockKind kind, pb::LockMode mode) {
  pb::FileLock lock;
  lock.set_kind(kind);
  lock.set_mode(mode);
  return lock;
}

class Simulation {
 public:
  Simulation(uint64_t seed, Defect defect, Counters& counters, Workload workload = Workload::kPages)
      : random_(seed), defect_(defect), workload_(workload), counters_(counters) {}

  void run() {
    const TimePoint fault_end = now_ + kFaultDuration;
    for (; now_ < std::max(fault_end, healthy_time_) + 2 * kMaxHealthyWait; now_ += kTick) {
      const bool has_load = now_ < fault_end;
      if (has_load) inject_faults();
      if (workload_ == Workload::kPagesAndLocks && draw(500)) change_users();
      deliver_messages();
      for (size_t client = 0; client < kClientCount; ++client) {
        for (size_t file = 0; file < kFileCount; ++file) {
          if (has_load) run_program(client, file);
          if (now_ >= clients_[client].freeze_end) run_daemon(client, file, has_load);
        }
      }
    }
    check_final_state();
  }

 private:
  bool draw(uint64_t odds) { return random_() % odds == 0; }
  Duration draw_duration(Duration max) { return Duration(random_() % max.count()); }
  TimePoint draw_arrival_time() { return now_ + draw_duration(draw(50) ? 300ms : 15ms); }
  void expect(bool condition, Violation violation) {
    if (!condition) counters_.violations.insert(violation);
  }
  void check_wait(TimePoint start_time) {
    expect(now_ < std::max(start_time, healthy_time_) + kMaxHealthyWait, Violation::kStall);
  }

  void inject_faults() {
    if (draw(6000)) {
      Client& client = clients_[random_() % kClientCount];
      TimePoint& end_time = draw(2) ? client.freeze_end : client.partition_end;
      end_time = std::max(end_time, now_ + draw_duration(35s));
      healthy_time_ = std::max(healthy_time_, end_time);
    }
    if (now_ >= service_start_ && draw(4000)) replace_server();
  }

  void change_users() {
    const size_t index = random_() % kFileCount;
    for (Client& client : clients_) {
      client.files[index].uses_lock = draw(2);
      client.files[index].uses_pages = draw(4);
    }
  }

  // A restart, a failover and a move all keep the stored records, and lose the rest. A move also
  // passes on for how long each holder has been silent.
  void replace_server() {
    const bool is_move = draw(3);
    std::set<SessionKey> holders;
    for (StoredFile& file : files_) {
      if (defect_ == Defect::kLeasesLostAtRestart) file.locks.Clear();
      for (const pb::LockHolder& holder : file.locks.holders()) {
        holders.insert(get_session_key(holder));
        counters_.surviving_delegation_count += is_delegated(holder) ? 1 : 0;
      }
    }
    counters_.surviving_lease_count += holders.size();
    UnrenewedDurations durations;
    if (is_move)
      durations = holds_->measure_unrenewed_durations(kVolume, holders, now_, service_start_);
    service_start_ = now_ + draw_duration(is_move ? 200ms : draw(4) ? 25s : 3s);
    healthy_time_ = std::max(healthy_time_, service_start_);
    holds_ = std::make_unique<HoldTable>();
    holds_->forget_volume(kVolume, service_start_, std::move(durations));
    recalls_.clear();
    for (Call& call : calls_) {
      call.stage = Call::Stage::kRequest;
      call.due_time = service_start_ + draw_duration(1s);
      call.wait.reset();
    }
  }

  // The server.

  bool is_alive(size_t file, const SessionKey& holder) {
    if (defect_ == Defect::kNoHoldAfterRestart && now_ < service_start_ + 1s) return false;
    return holds_->is_lock_holder_alive(make_key(file), holder, now_, service_start_);
  }

  // Returns false if it has parked the call.
  bool await_lease(Call& call, pb::LockRecord& record, FileAccess access) {
    std::optional<SessionKey> examined_holder;
    const LeaseCheck check =
        check_lease(record, make_session(call.client), access, [&](const SessionKey& holder) {
          examined_holder = holder;
          return is_alive(call.file, holder);
        });
    if (check.has_fenced_holder) record_fence(get_client(*examined_holder), call.file);
    if (!check.live_holder) return true;
    bool is_in_cycle = false;
    if (access == FileAccess::kChangeData) {
      call.wait = std::make_unique<LeaseWaitGraph::Edge>(waits_, kVolume, make_session(call.client),
                                                         *check.live_holder);
      is_in_cycle = call.wait->is_in_cycle() && defect_ != Defect::kNoCycleDetection;
    }
    if (!draw(20))
      recalls_.push_back(
          {get_client(*check.live_holder), call.file, is_in_cycle, draw_arrival_time()});
    return false;
  }

  void record_fence(size_t client, size_t file) {
    MountedFile& mounted = clients_[client].files[file];
    expect(mounted.token == 0 || now_ >= mounted.expiry, Violation::kUnfairRefusal);
    mounted.is_fenced = mounted.is_lock_fenced = true;
    files_[file].page.published_writes[client] = {};
    ++counters_.fence_count;
  }

  void store_page(Call& call, const Page& page) {
    Page& stored = files_[call.file].page;
    for (size_t client = 0; client < kClientCount; ++client) {
      expect(page.stores[client] >= stored.stores[client] &&
                 page.writes[client] >= stored.writes[client],
             Violation::kUndoneChange);
    }
    stored.stores = page.stores;
    stored.writes = page.writes;
    stored.published_writes[call.client] = page.published_writes[call.client];
    ++stored.data_version;
  }

  // For kSetLease and kSetLock.
  std::optional<bool> set_lock(Call& call) {
    const SessionKey session = make_session(call.client);
    pb::LockRecord record = files_[call.file].locks;
    if (call.token != 0 && get_lock_token(record, session) != call.token) return false;
    if (call.token == 0) remove_locks(record, session);
    const bool is_lease = call.method == Method::kSetLease;
    const bool awaits_leases = call.mode != pb::LOCK_MODE_UNLOCKED &&
                               (is_lease || defect_ != Defect::kNoRecallOfDelegation);
    if (awaits_leases && !await_lease(call, record, FileAccess::kFindLocks)) return std::nullopt;
    std::optional<SessionKey> dead_holder;
    const auto check_holder = [&](const SessionKey& holder) {
      if (!is_alive(call.file, holder)) dead_holder = holder;
      return dead_holder != holder;
    };
    if (call.transferred_mode) {
      const pb::FileLock lock = make_lock(pb::LOCK_KIND_FLOCK, *call.transferred_mode);
      expect(apply_lock(record, session, lock, 0, check_holder).has_value(),
             Violation::kDoubleLock);
    }
    call.has_conflict = !apply_lock(
        record, session, make_lock(is_lease ? pb::LOCK_KIND_LEASE : pb::LOCK_KIND_FLOCK, call.mode),
        ++last_token_, check_holder);
    if (call.has_conflict) return true;
    if (awaits_leases && !await_lease(call, record, FileAccess::kLock)) return std::nullopt;
    if (dead_holder) record_fence(get_client(*dead_holder), call.file);
    call.is_delegated = call.requests_delegation && delegate_locks(record, session);
    // The locks of the grant may be others than those that the holder takes later.
    if (call.is_delegated && draw(2)) {
      EXPECT_OK(apply_lock(record, session, make_lock(pb::LOCK_KIND_FLOCK, pb::LOCK_MODE_UNLOCKED),
                           0, check_holder));
    }
    if (call.token == 0) clients_[call.client].files[call.file].is_lock_fenced = false;
    files_[call.file].locks = record;
    call.token = get_lock_token(record, session);
    call.token != 0 ? holds_->hold_locks(make_key(call.file), session, now_)
                    : holds_->release_locks(make_key(call.file), session);
    if (call.mode == pb::LOCK_MODE_EXCLUSIVE) return true;
    for (Call& other : calls_) {
      if (other.stage == Call::Stage::kParked && other.file == call.file) other.due_time = now_;
    }
    return true;
  }

  // Returns whether the call has succeeded, or nothing if it is parked.
  std::optional<bool> execute_call(Call& call) {
    StoredFile& file = files_[call.file];
    const SessionKey session = make_session(call.client);
    if (call.method == Method::kSetLease || call.method == Method::kSetLock) return set_lock(call);
    if (call.method == Method::kRenewHold) {
      return get_lock_token(file.locks, session) == call.token &&
             holds_->renew_locks(make_key(call.file), session, now_);
    }
    if (call.method == Method::kWriteBack) {
      if (!may_write_back(file.locks, session, call.token) && defect_ != Defect::kNoFencing)
        return false;
      store_page(call, call.page);
      return true;
    }
    if (defect_ != Defect::kNoRecallOfWrite &&
        !await_lease(call, file.locks, FileAccess::kChangeData)) {
      return std::nullopt;
    }
    Page page = file.page;
    page.writes[call.client] = call.page.writes[call.client];
    store_page(call, page);
    return true;
  }

  void serve_call(Call& call) {
    if (!call.has_succeeded) {
      call.previous_data_version = files_[call.file].page.data_version;
      call.has_succeeded = execute_call(call);
      call.data_version = files_[call.file].page.data_version;
    }
    if (call.has_succeeded) call.wait.reset();
    call.stage = call.has_succeeded ? Call::Stage::kReply : Call::Stage::kParked;
    call.due_time = call.has_succeeded ? draw_arrival_time() : now_ + kRecallInterval;
  }

  // The network.

  void deliver_messages() {
    std::erase_if(recalls_, [&](const Recall& recall) {
      Client& client = clients_[recall.client];
      if (now_ < std::max(recall.due_time, client.freeze_end)) return false;
      if (now_ >= client.partition_end)
        client.files[recall.file].lease.handle_recall(recall.is_in_cycle);
      return true;
    });
    for (auto position = calls_.begin(); position != calls_.end();) {
      Call& call = *position;
      const Client& client = clients_[call.client];
      const bool is_due = now_ >= call.due_time &&
                          (now_ >= client.partition_end || call.stage == Call::Stage::kParked);
      check_wait(call.start_time);
      if (is_due && call.stage != Call::Stage::kReply && now_ >= service_start_) {
        serve_call(call);
      } else if (is_due && call.stage == Call::Stage::kReply && now_ >= client.freeze_end) {
        handle_reply(call);
        position = calls_.erase(position);
        continue;
      }
      ++position;
    }
  }

  Call& start_call(size_t client, size_t file, Method method) {
    return calls_.emplace_back(Call{.client = client,
                                    .file = file,
                                    .method = method,
                                    .token = clients_[client].files[file].token,
                                    .start_time = now_,
                                    .due_time = draw_arrival_time()});
  }

  // The daemon.

  Call& queue_lock_call(size_t client, size_t index, Method method, pb::LockMode mode) {
    return clients_[client].files[index].lock_calls.emplace_back(
        Call{.client = client, .file = index, .method = method, .mode = mode});
  }

  void start_lease_call(size_t client, size_t index, Action action, pb::LockMode mode) {
    const MountedFile& file = clients_[client].files[index];
    Call& call = queue_lock_call(client, index, Method::kSetLease, mode);
    call.action = action;
    if (action != Action::kRelease || !file.lease.is_delegated()) return;
    const bool transfers_lock = file.has_lock && defect_ != Defect::kNoLockTransfer;
    call.transferred_mode = transfers_lock ? pb::LOCK_MODE_EXCLUSIVE : pb::LOCK_MODE_UNLOCKED;
    counters_.transferred_lock_count += transfers_lock ? 1 : 0;
  }

  void send_lock_call(MountedFile& file) {
    if (file.has_sent_lock_call || file.lock_calls.empty()) return;
    Call call = std::move(file.lock_calls.front());
    file.lock_calls.pop_front();
    call.token = file.token;
    if (call.token == 0 && call.mode != pb::LOCK_MODE_EXCLUSIVE) return finish_unlock(call, file);
    call.start_time = now_;
    call.due_time = draw_arrival_time();
    calls_.push_back(std::move(call));
    file.has_sent_lock_call = true;
  }

  void handle_reply(Call& call) {
    MountedFile& file = clients_[call.client].files[call.file];
    // The last unlock also ends the token.
    const bool is_lost = !*call.has_succeeded && call.token == file.token &&
                         (call.method != Method::kRenewHold || !file.has_sent_lock_call);
    if (is_lost) {
      file.token = 0;
      file.lease.surrender();
      counters_.lost_lock_count += file.has_lock ? 1 : 0;
      if (file.has_lock && !file.is_lock_request_sent) file.lock_request_time.reset();
      file.has_lock = false;
    }
    if (call.method == Method::kRenewHold) {
      if (*call.has_succeeded && call.token == file.token)
        file.expiry = std::max(file.expiry, call.start_time + HoldTable::kHoldDuration);
    } else if (call.method == Method::kSetLease || call.method == Method::kSetLock) {
      handle_lock_reply(call, file);
    } else {
      file.queue.pop_front();
      file.has_sent_write = false;
      ++file.finished_count;
      file.cached_page.reset();
      if (*call.has_succeeded)
        return file.lease.record_change(call.previous_data_version, call.data_version);
      expect(file.is_fenced, Violation::kUnfairRefusal);
      file.has_refusal = true;
      ++counters_.refused_write_back_count;
    }
  }

  // Or a downgrade.
  static void finish_unlock(const Call& call, MountedFile& file) {
    call.method == Method::kSetLease ? file.lease.finish_action(call.action)
                                     : finish_lock_request(file);
  }

  static void finish_lock_request(MountedFile& file) {
    file.lock_request_time.reset();
    file.is_lock_request_sent = false;
  }

  void grant_lock(size_t client, size_t index) {
    MountedFile& file = clients_[client].files[index];
    for (const Client& other : clients_) {
      const MountedFile& holder = other.files[index];
      expect(file.is_lock_fenced || !holder.has_lock || holder.is_lock_fenced,
             Violation::kDoubleLock);
    }
    file.has_lock = true;
  }

  void serve_lock_request(size_t client, size_t index) {
    MountedFile& file = clients_[client].files[index];
    check_wait(*file.lock_request_time);
    if (file.lease.grants_locks()) {
      expect(!file.is_lock_fenced, Violation::kDoubleLock);
      file.has_lock ? void(file.has_lock = false) : grant_lock(client, index);
      file.lease.record_local_lock(now_);
      finish_lock_request(file);
      ++counters_.local_lock_count;
    } else if (!file.lease.is_delegated()) {
      const bool is_unlock = std::exchange(file.has_lock, false);
      queue_lock_call(client, index, Method::kSetLock,
                      is_unlock ? pb::LOCK_MODE_UNLOCKED : pb::LOCK_MODE_EXCLUSIVE)
          .requests_delegation = !is_unlock && file.lease.request_delegation(now_);
      file.is_lock_request_sent = true;
    }
  }

  void handle_lock_reply(Call& call, MountedFile& file) {
    file.has_sent_lock_call = false;
    if (*call.has_succeeded && !call.has_conflict &&
        (call.token == 0 || file.token != 0 || call.mode == pb::LOCK_MODE_EXCLUSIVE)) {
      file.token = call.token;
    }
    if (call.mode != pb::LOCK_MODE_EXCLUSIVE) return finish_unlock(call, file);
    if (!*call.has_succeeded) {  // It is repeated without the lost token.
      call.has_succeeded.reset();
      call.stage = Call::Stage::kRequest;
      return file.lock_calls.push_front(std::move(call));
    }
    if (!call.has_conflict) {
      file.expiry = std::max(file.expiry, call.start_time + HoldTable::kHoldDuration);
      file.renewal_time = call.start_time + kRenewalInterval;
    }
    if (call.method == Method::kSetLock) {
      if (!call.has_conflict) grant_lock(call.client, call.file);
      if (call.requests_delegation) file.lease.handle_delegation_reply(call.is_delegated, now_);
      return finish_lock_request(file);
    }
    file.is_fenced = get_lock_token(files_[call.file].locks, make_session(call.client)) == 0;
    file.lease.handle_grant(call.data_version, now_);
  }

  static FileCounts count_queued_writes(const Client& client) {
    FileCounts counts;
    for (size_t file = 0; file < kFileCount; ++file) counts[file] = client.files[file].queued_count;
    return counts;
  }

  static bool has_finished_writes(const Client& client, const FileCounts& counts) {
    for (size_t file = 0; file < kFileCount; ++file) {
      if (client.files[file].finished_count < counts[file]) return false;
    }
    return true;
  }

  void start_action(size_t client, size_t index, Action action) {
    MountedFile& file = clients_[client].files[index];
    FileCounts awaited_counts{};
    switch (action) {
      case Action::kAcquire:
        return start_lease_call(client, index, action, pb::LOCK_MODE_EXCLUSIVE);
      case Action::kDowngrade:
        ++counters_.downgrade_count;
        return start_lease_call(client, index, action,
                                defect_ == Defect::kReleaseInsteadOfDowngrade
                                    ? pb::LOCK_MODE_UNLOCKED
                                    : pb::LOCK_MODE_SHARED);
      case Action::kRelease:
        return start_lease_call(client, index, action, pb::LOCK_MODE_UNLOCKED);
      case Action::kFlushVolume:
        if (defect_ != Defect::kNoVolumeFlush)
          awaited_counts = count_queued_writes(clients_[client]);
        [[fallthrough]];
      case Action::kFlushFile:
        awaited_counts[index] = file.queued_count;
        [[fallthrough]];
      case Action::kPurge:
        file.actions[action] = awaited_counts;
    }
  }

  void start_write_back(size_t client, MountedFile& file) {
    if (!file.is_dirty || file.write_back) return;
    file.is_dirty = false;
    const bool is_withheld = draw(15);
    file.write_back = {
        .page = *file.page,
        .is_withheld = is_withheld,
        .arrival_time = now_ + draw_duration(is_withheld ? 200ms : 10ms),
        .dependencies = draw(2) ? count_queued_writes(clients_[client]) : FileCounts{}};
  }

  // Returns whether the page is gone.
  bool purge_page(size_t client, MountedFile& file) {
    start_write_back(client, file);
    if (file.is_dirty || (file.write_back && !file.write_back->is_withheld)) return false;
    file.page.reset();
    return true;
  }

  void serve_write_back(const Client& client, MountedFile& file) {
    WriteBack& request = *file.write_back;
    if (!request.user) request.user = file.lease.add_user();
    if (file.lease.orders_write_backs() && !has_finished_writes(client, request.dependencies))
      return;
    if (!file.lease.accepts_write_backs()) {
      request.is_late = true;
      return file.lease.request_acquisition();
    }
    if (file.lease.check_write_back(0, kPageBytes) || defect_ == Defect::kNoCheckOfLateWriteBack) {
      counters_.accepted_late_write_back_count += request.is_late ? 1 : 0;
      file.queue.emplace_back(Method::kWriteBack, request.page);
      ++file.queued_count;
    } else {
      expect(request.is_withheld, Violation::kUnfairRefusal);
      file.has_refusal = true;
      ++counters_.refused_late_write_back_count;
    }
    file.lease.remove_user(*request.user, now_);
    file.write_back.reset();
  }

  void serve_fault(size_t client, size_t index) {
    MountedFile& file = clients_[client].files[index];
    check_wait(file.fault_time);
    file.lease.request_acquisition();
    if (!file.queue.empty()) return;
    if (!file.cached_page || draw(2)) file.cached_page = files_[index].page;
    const Page& page = *file.cached_page;
    if (!file.lease.may_fill(defect_ == Defect::kNoCheckOfFillVersion ? UINT64_MAX
                                                                      : page.data_version)) {
      return;
    }
    for (const FileCounts& counts : page.published_writes) {
      const size_t publisher = &counts - page.published_writes.data();
      for (size_t other = 0; other < kFileCount && publisher != client; ++other)
        expect(files_[other].page.writes[publisher] >= counts[other], Violation::kEarlyHandover);
    }
    expect(page.stores[client] == file.store_count || file.has_refusal, Violation::kSilentLoss);
    file.store_count = page.stores[client];
    file.has_refusal = false;
    file.page = page;
    file.lease.record_fill(0, kPageBytes);
    file.lease.remove_user(*std::exchange(file.fault_user, std::nullopt), now_);
  }

  void run_daemon(size_t client, size_t index, bool has_load) {
    MountedFile& file = clients_[client].files[index];
    const bool ignores_expiry =
        defect_ == Defect::kNoExpiryAtClient ||
        (defect_ == Defect::kNoExpiryOfDelegation && file.lease.is_absent());
    file.lease.advance_time(now_, ignores_expiry ? TimePoint::max() : file.expiry);
    if (!has_load && file.has_lock && !file.lock_request_time) file.lock_request_time = now_;
    if (file.lock_request_time && !file.is_lock_request_sent) serve_lock_request(client, index);
    if (file.write_back && now_ >= file.write_back->arrival_time)
      serve_write_back(clients_[client], file);
    if (file.fault_user) serve_fault(client, index);
    if (!has_load && !file.fault_user && !file.write_back) file.lease.surrender();
    while (const auto action = file.lease.take_action(now_)) start_action(client, index, *action);
    std::erase_if(file.actions, [&](const auto& entry) {
      const auto& [action, counts] = entry;
      const bool is_finished = action == Action::kPurge
                                   ? purge_page(client, file)
                                   : has_finished_writes(clients_[client], counts);
      if (is_finished) file.lease.finish_action(action);
      return is_finished;
    });
    send_lock_call(file);
    if (!file.queue.empty() && !file.has_sent_write && draw(3)) {
      file.has_sent_write = true;
      start_call(client, index, file.queue.front().first).page = file.queue.front().second;
    }
    if (file.token != 0 && now_ >= file.renewal_time) {
      file.renewal_time = now_ + kRenewalInterval;
      start_call(client, index, Method::kRenewHold);
    }
  }

  // The programs and the kernel.

  void store_to_page(size_t client, size_t index) {
    MountedFile& file = clients_[client].files[index];
    Page& page = *file.page;
    // A frozen daemon cannot drop the page.
    for (size_t other = 0; other < kClientCount && now_ >= clients_[client].freeze_end + 1s;
         ++other) {
      const Page& stored = files_[index].page;
      expect(other == client || (page.stores[other] == stored.stores[other] &&
                                 page.writes[other] == stored.writes[other]),
             Violation::kStaleMapping);
    }
    page.stores[client] = ++file.store_count;
    for (size_t other = 0; other < kFileCount; ++other)
      page.published_writes[client][other] = clients_[client].files[other].write_count;
    file.is_dirty = true;
    ++counters_.store_count;
  }

  void run_program(size_t client, size_t index) {
    MountedFile& file = clients_[client].files[index];
    const bool is_frozen = now_ < clients_[client].freeze_end;
    if ((file.has_lock || file.uses_lock) && !file.lock_request_time && draw(10))
      file.lock_request_time = now_;
    if (draw(100)) start_write_back(client, file);
    if (!file.uses_pages) return;
    if (file.write_back) return;  // The kernel makes stores, fills and writes wait for it.
    if (file.page && draw(5)) {
      store_to_page(client, index);
    } else if (!file.page && !file.fault_user && !is_frozen && draw(60)) {
      file.fault_user = file.lease.add_user();
      file.fault_time = now_;
    } else if (!is_frozen && !file.fault_user && file.queue.size() < 3 && draw(100) &&
               purge_page(client, file) && !file.write_back) {
      Page page;
      page.writes[client] = ++file.write_count;
      file.queue.emplace_back(Method::kWrite, page);
      ++file.queued_count;
    }
  }

  void check_final_state() {
    for (size_t client = 0; client < kClientCount; ++client) {
      for (size_t index = 0; index < kFileCount; ++index) {
        const MountedFile& file = clients_[client].files[index];
        const Page& stored = files_[index].page;
        expect(!file.lease.has_tenure() && file.queue.empty() && file.token == 0,
               Violation::kStall);
        expect(stored.writes[client] == file.write_count &&
                   (stored.stores[client] == file.store_count || file.has_refusal),
               Violation::kSilentLoss);
      }
    }
  }

  std::mt19937_64 random_;
  const Defect defect_;
  const Workload workload_;
  Counters& counters_;
  TimePoint now_{1h};
  TimePoint healthy_time_;  // When the last fault ends.
  std::array<Client, kClientCount> clients_;

  std::array<StoredFile, kFileCount> files_;
  uint64_t last_token_ = 0;
  TimePoint service_start_;
  std::unique_ptr<HoldTable> holds_ = std::make_unique<HoldTable>();
  LeaseWaitGraph waits_;

  std::list<Call> calls_;
  std::list<Recall> recalls_;
};

TEST(LeaseSimulation, KeepsEveryStoreOrRefusesItAndNeverStalls) {
  Counters counters;
  run_seeds(200, [&](uint64_t seed) {
    Simulation(seed, Defect::kNone, counters).run();
    EXPECT_EQ(counters.violations, std::set<Violation>());
  });
  EXPECT_GT(counters.store_count, 100'000);
  EXPECT_GT(counters.downgrade_count, 0);
  EXPECT_GT(counters.fence_count, 0);
  EXPECT_GT(counters.refused_write_back_count, 0);
  EXPECT_GT(counters.accepted_late_write_back_count, 0);
  EXPECT_GT(counters.refused_late_write_back_count, 0);
  EXPECT_GT(counters.surviving_lease_count, 0);
}

TEST(LeaseSimulation, GrantsEachLockToOneClientAndNeverStalls) {
  Counters counters;
  run_seeds(200, [&](uint64_t seed) {
    Simulation(seed, Defect::kNone, counters, Workload::kPagesAndLocks).run();
    EXPECT_EQ(counters.violations, std::set<Violation>());
  });
  EXPECT_GT(counters.local_lock_count, 10'000);
  EXPECT_GT(counters.transferred_lock_count, 0);
  EXPECT_GT(counters.lost_lock_count, 0);
  EXPECT_GT(counters.surviving_delegation_count, 0);
}

TEST(LeaseSimulation, DetectsEachDefectOfDelegations) {
  for (const Defect defect : {Defect::kNoLockTransfer, Defect::kNoRecallOfDelegation,
                              Defect::kNoExpiryOfDelegation, Defect::kLeasesLostAtRestart}) {
    Counters counters;
    for (uint64_t seed = 0; seed < 200 && !counters.violations.contains(Violation::kDoubleLock);
         ++seed) {
      Simulation(seed, defect, counters, Workload::kPagesAndLocks).run();
    }
    EXPECT_TRUE(counters.violations.contains(Violation::kDoubleLock)) << std::to_underlying(defect);
  }
}

TEST(LeaseSimulation, DetectsEachDefect) {
  const std::map<Defect, Violation> expected_violations = {
      {Defect::kNoCycleDetection, Violation::kStall},
      {Defect::kNoVolumeFlush, Violation::kEarlyHandover},
      {Defect::kReleaseInsteadOfDowngrade, Violation::kEarlyHandover},
      {Defect::kNoFencing, Violation::kUndoneChange},
      {Defect::kNoCheckOfLateWriteBack, Violation::kUndoneChange},
      {Defect::kNoCheckOfFillVersion, Violation::kStaleMapping},
      {Defect::kNoExpiryAtClient, Violation::kStaleMapping},
      {Defect::kLeasesLostAtRestart, Violation::kUnfairRefusal},
      {Defect::kNoHoldAfterRestart, Violation::kUnfairRefusal},
      {Defect::kNoRecallOfWrite, Violation::kUndoneChange}};
  for (const auto [defect, violation] : expected_violations) {
    Counters counters;
    for (uint64_t seed = 0; seed < 200 && !counters.violations.contains(violation); ++seed)
      Simulation(seed, defect, counters).run();
    EXPECT_TRUE(counters.violations.contains(violation)) << std::to_underlying(defect);
  }
}

}  // namespace
}  // namespace cellfs::fileserver
