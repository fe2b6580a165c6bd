#include "simulation/rpc/overload_model.h"

#include <cmath>
#include <deque>
#include <map>
#include <random>

#include "rpc/client/call_queue.h"
#include "sched/credit_exchange.h"

namespace cellfs::rpc {
namespace {

using sched::FairQueue;

constexpr size_t kLoopCount = 4;
constexpr Duration kTurnOverhead = 15us;  // The system calls.
constexpr TimePoint kStartTime{1h};

struct Frame {
  FrameHeader header;
  sched::Credits credits;
  TimePoint arrival_time;
};

Duration draw_interval(std::chrono::duration<double> mean, std::mt19937_64& random) {
  return std::chrono::duration_cast<Duration>(std::exponential_distribution()(random) * mean);
}

class Link {
 public:
  explicit Link(const LinkModel& model) : model_(model) {}

  // Returns when the last byte has passed.
  TimePoint transmit(size_t size, bool is_upload, TimePoint now) {
    const size_t packet_count = (size + 1447) / 1448;
    const bool limits_packets = model_.packets_per_second > 0;
    const size_t acknowledgement_count = (packet_count + 1) / 2;
    const double seconds = limits_packets
                               ? (packet_count + acknowledgement_count) / model_.packets_per_second
                               : (size + 66 * packet_count) / model_.bytes_per_second;
    TimePoint& time = free_times_[is_upload && !limits_packets];
    time = std::max(time, now) + std::chrono::duration_cast<Duration>(seconds * 1s);
    if (model_.jitter == 0s) return time;
    TimePoint& delivery_time = delivery_times_[is_upload];
    if (delivery_time < time) delivery_time = time + draw_interval(model_.jitter, random_);
    return delivery_time;
  }

 private:
  LinkModel model_;
  std::array<TimePoint, 2> free_times_;
  std::array<TimePoint, 2> delivery_times_;
  std::mt19937_64 random_{2};
};

// One end of a connection.
struct ConnectionEnd {
  // Returns whether `header` ends the message with its call ID.
  bool completes_message(const FrameHeader& header) {
    if (header.is_fragmented != 0) missing_sizes[header.call_id] = header.payload_size;
    if (header.type != FrameType::kFragment) return header.is_fragmented == 0;
    return (missing_sizes[header.call_id] -= header.payload_size) == 0 &&
           missing_sizes.erase(header.call_id) > 0;
  }

  FrameQueue output;
  std::map<uint32_t, size_t> missing_sizes;
};

struct Loop {
  std::map<PrincipalId, FairQueue::Flow> flows;
  FairQueue::Flow maintenance_flow{sched::kMaintenanceLoopShare};
  FairQueue queue{sched::kLoopBurst.count()};
  std::map<PrincipalId, sched::CpuGate::UserFlow> gate_flows;
  sched::CpuGate gate;
  bool is_busy = false;
  bool has_credit_timer = false;
  Duration added_cost{0};  // Of grants and stalls since its last turn.
  TimePoint idle_time = kStartTime;
};

class Simulation;

struct Connection final : FairQueue::Entry, sched::CreditExchange::Connection {
  Connection(Simulation& simulation, Loop& loop) : simulation(simulation), loop(loop) {}

  void submit_report(const sched::CreditReport& report) override;
  bool has_output() override { return server.output.get_sendable_size() > 0; }
  void schedule_flush() override;

  Simulation& simulation;
  Loop& loop;
  FairQueue::Flow* flow = nullptr;
  size_t group_index = 0;
  PrincipalId user{};
  bool is_closed = false;

  ConnectionEnd client;
  CallQueue queue;
  uint32_t last_call_id = 0;
  bool is_paused = false;
  std::vector<Frame> unread_frames;  // While it is paused.
  std::map<uint32_t, TimePoint> submit_times;
  std::map<uint32_t, TimePoint> unanswered_submit_times;

  ConnectionEnd server;
  sched::CreditExchange credits{*this, loop.gate};
  std::deque<Frame> input;
  size_t unacknowledged_size = 0;
  bool is_send_blocked = false;  // By the TCP window.
};

Buffer make_frame(const FrameHeader& header) {
  Buffer frame;
  frame.reserve(sizeof(header) + header.payload_size);
  append_header(frame, header);
  frame.extend(header.payload_size);  // Never read.
  return frame;
}

class Simulation {
 public:
  Simulation(const LinkModel& link, const std::vector<ClientGroupModel>& groups, uint64_t seed)
      : groups_(groups),
        random_(seed),
        link_(link),
        clients_(groups.size()),
        results_(groups.size()),
        latencies_(groups.size()) {
    for (size_t group_index = 0; group_index < groups.size(); ++group_index) {
      const ClientGroupModel& group = groups[group_index];
      uplinks_.emplace_back(group.uplink);
      for (int index = 0; index < group.client_count; ++index)
        clients_[group_index].push_back(&add_connection(group_index, index));
      schedule(now_ + group.start_time, [=, this] { generate_call(group_index); });
      schedule(now_ + group.start_time + 300ms,
               [=, this] { loops_[0].added_cost += groups_[group_index].stall_duration; });
      if (group.faults_per_second > 0)
        schedule(now_ + group.start_time, [=, this] { inject_fault(group_index); });
    }
    for (Connection& connection : connections_) {
      sched::CreditExchange& credits = connection.credits;
      const auto limit = credits.get_ledger().update_limit(credits.get_allowance(), true);
      connection.queue.set_limit(get_group(connection).ignores_credits
                                     ? sched::Credits{INT64_MAX, INT64_MAX}
                                     : limit.value_or(sched::Credits()));
      connection.queue.set_server_busy(credits.get_ledger().is_busy());
    }
  }

  ~Simulation() {
    for (Connection& connection : connections_) close_connection(connection);
  }

  std::vector<GroupResult> run(Duration duration) {
    half_time_ = kStartTime + duration / 2;
    while (!events_.empty() && events_.begin()->first < kStartTime + duration) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    for (Connection& connection : connections_) {
      if (connection.is_closed || is_frozen(connection)) continue;
      results_[connection.group_index].unsent_reply_bytes +=
          connection.server.output.get_memory_size();
      results_[connection.group_index].pending_call_count += connection.submit_times.size();
      for (const auto& [call_id, time] : connection.submit_times) {
        record_first_response(connection, call_id);
        record_latency(connection, time, now_ - time);
      }
    }
    for (size_t index = 0; index < groups_.size(); ++index) {
      GroupResult& result = results_[index];
      const ClientGroupModel& group = groups_[index];
      std::ranges::sort(latencies_[index]);
      if (!latencies_[index].empty())
        result.p99 = latencies_[index][latencies_[index].size() * 99 / 100];
      result.calls_per_second /= to_seconds(duration - group.start_time);
      result.bytes_per_second = result.calls_per_second * (group.request_bytes + group.reply_bytes);
      if (group.has_mixed_sizes) continue;
      fmt::print("p99 {:.1f} ms, max {} ms, first response {} ms, {:.0f} calls/s, {:.1f} MB/s\n",
                 1e3 * to_seconds(result.p99), result.max_latency / 1ms,
                 result.max_first_response / 1ms, result.calls_per_second,
                 result.bytes_per_second / 1e6);
    }
    return results_;
  }

  void submit_report(Connection& connection, const sched::CreditReport& report) {
    if (const auto grant = pool_.apply_report(connection.credits, report, now_))
      apply_grant(connection, *grant);
    distribute_grants(connection.loop, &connection);
  }

  void schedule_flush(Connection& connection, const std::optional<sched::Grant>& grant = {}) {
    schedule(now_ + kTurnOverhead, [this, &connection, grant] {
      if (grant) apply_grant(connection, *grant);
      if (send_from_server(connection)) connection.loop.added_cost += kTurnOverhead;
    });
  }

 private:
  Connection& add_connection(size_t group_index, int client_index) {
    const ClientGroupModel& group = groups_[group_index];
    Loop& loop = loops_[random_() % kLoopCount];
    Connection& connection = connections_.emplace_back(*this, loop);
    connection.group_index = group_index;
    connection.user =
        static_cast<PrincipalId>(client_index % group.user_count * groups_.size() + group_index);
    connection.flow = group.is_maintenance ? &loop.maintenance_flow : &loop.flows[connection.user];
    pool_.add_member(connection.credits, connection.user,
                     std::to_string(client_index % group.machine_count));
    connection.credits.join_gate(loop.gate_flows[connection.user]);
    connection.credits.get_ledger().set_maintenance(group.is_maintenance);
    return connection;
  }

  uint32_t draw_size(const ClientGroupModel& group, size_t max_size) {
    if (!group.has_mixed_sizes) return max_size;
    return static_cast<uint32_t>(std::pow(max_size, std::uniform_real_distribution()(random_)));
  }

  void schedule(TimePoint time, Callback callback) { events_.emplace(time, std::move(callback)); }
  const ClientGroupModel& get_group(const Connection& connection) const {
    return groups_[connection.group_index];
  }
  bool is_frozen(const Connection& connection) const {
    return now_ - kStartTime >= get_group(connection).freeze_time;
  }

  void send_frames(Connection& connection, bool is_upload) {
    std::vector<Frame> frames;
    size_t size = 0;
    size_t skipped_size = 0;
    const auto parse_frames = [&](std::string_view bytes) {
      size += bytes.size();
      for (size_t offset = std::exchange(skipped_size, 0); offset < bytes.size();) {
        Frame& frame = frames.emplace_back(parse_frame_header(bytes.substr(offset)));
        offset += sizeof(FrameHeader);
        if (frame.header.type == FrameType::kCredit || frame.header.type == FrameType::kDemand)
          frame.credits = *parse_credits(bytes.substr(offset, sizeof(frame.credits)));
        offset += frame.header.get_attached_size();
        skipped_size = offset - std::min(offset, bytes.size());
      }
    };
    const ClientGroupModel& group = get_group(connection);
    const size_t tcp_size =
        group.tcp_window_bytes - std::min(group.tcp_window_bytes, connection.unacknowledged_size);
    (is_upload ? connection.client : connection.server)
        .output.pop_bytes(is_upload ? kGiB : tcp_size, parse_frames);
    if (!is_upload) connection.is_send_blocked = connection.has_output();
    if (frames.empty()) return;
    if (!is_upload) connection.unacknowledged_size += size;
    Link& uplink = uplinks_[group.uplink_group < 0 ? connection.group_index : group.uplink_group];
    const TimePoint time = (is_upload ? uplink : link_).transmit(size, is_upload, now_);
    const Duration round_trip = now_ < kStartTime + 1s ? group.round_trip : group.later_round_trip;
    schedule(time + round_trip / 2, [=, this, &connection, &uplink] {
      schedule((is_upload ? link_ : uplink).transmit(size, is_upload, now_),
               [=, this, &connection] {
                 if (connection.is_closed) return;
                 if (is_upload) return receive_on_server(connection, frames);
                 if (is_frozen(connection)) return;
                 connection.unacknowledged_size -= size;
                 if (connection.is_send_blocked || connection.server.output.has_large_payload())
                   send_frames(connection, false);
                 receive_on_client(connection, frames);
               });
    });
  }

  void inject_fault(size_t group_index) {
    const ClientGroupModel& group = groups_[group_index];
    if (now_ - kStartTime >= group.end_time) return;
    schedule(now_ + draw_interval(1.0s / group.faults_per_second, random_),
             [=, this] { inject_fault(group_index); });
    const int client_index = random_() % group.client_count;
    Connection& connection = *clients_[group_index][client_index];
    // Some faults outlast the timeout of a probe.
    const Duration duration = draw_interval(random_() % 8 == 0 ? 700ms : 10ms, random_);
    switch (random_() % 5) {
      case 0:
        return reconnect_client(connection, client_index);
      case 1:
        return cancel_unsent_calls(connection, /*keeps_reservations=*/false);
      case 2:
        return pause_client(connection, duration);
      case 3:
        return suspend_user(connection.loop, connection.user, duration);
      default:
        connection.loop.added_cost += duration / 10;
    }
  }

  static void cancel_unsent_calls(Connection& connection, bool keeps_reservations) {
    for (const QueuedCall& queued : connection.queue.pop_all(keeps_reservations))
      connection.submit_times.erase(queued.header.call_id);
  }

  void reconnect_client(Connection& previous, int client_index) {
    close_connection(previous);
    cancel_unsent_calls(previous, /*keeps_reservations=*/true);
    Connection& connection = add_connection(previous.group_index, client_index);
    clients_[previous.group_index][client_index] = &connection;
    connection.last_call_id = previous.last_call_id;
    for (QueuedCall& queued : previous.queue.pop_all(/*keeps_reservations=*/false)) {
      connection.submit_times.insert(previous.submit_times.extract(queued.header.call_id));
      connection.queue.push(std::move(queued));
    }
    connection.server.output.push(make_frame({.type = FrameType::kWelcome}));
    send_from_server(connection);
  }

  void pause_client(Connection& connection, Duration duration) {
    if (std::exchange(connection.is_paused, true)) return;
    schedule(now_ + duration, [this, &connection] {
      connection.is_paused = false;
      receive_on_client(connection, std::exchange(connection.unread_frames, {}));
    });
  }

  void suspend_user(Loop& loop, PrincipalId user, Duration duration) {
    FairQueue::Flow& flow = loop.gate_flows[user];
    loop.gate.get_queue().set_suspended(flow, true);
    schedule(now_ + duration, [this, &loop, &flow] {
      loop.gate.get_queue().set_suspended(flow, false);
      start_credit_timer(loop);
    });
  }

  void generate_call(size_t group_index) {
    const ClientGroupModel& group = groups_[group_index];
    if (now_ - kStartTime >= group.end_time) return;
    const double rate = group.calls_per_second * (now_ < kStartTime + group.peak_end_time ? 3 : 1);
    schedule(now_ + draw_interval(1.0s / rate, random_), [=, this] { generate_call(group_index); });
    Connection& connection = *clients_[group_index][random_() % group.client_count];
    if (connection.is_closed || is_frozen(connection) ||
        connection.submit_times.size() >= group.max_pending_call_count)
      return;
    const FrameHeader header{.payload_size = draw_size(group, group.request_bytes),
                             .type = FrameType::kCall,
                             .needs_credit = 1,
                             .call_id = ++connection.last_call_id};
    connection.submit_times[header.call_id] = connection.unanswered_submit_times[header.call_id] =
        now_;
    connection.queue.push({.header = header, .frame = make_frame({}), .queue_time = now_});
    send_from_client(connection);
    if (connection.queue.is_empty()) return;
    schedule(now_ + sched::kCreditTimeout,
             [this, &connection] { refuse_withheld_calls(connection); });
  }

  void refuse_withheld_calls(Connection& connection) {
    for (const QueuedCall& queued : connection.queue.pop_withheld(now_ - sched::kCreditTimeout)) {
      record_first_response(connection, queued.header.call_id);
      if (std::bernoulli_distribution(get_group(connection).reservation_probability)(random_)) {
        connection.queue.push({.header = queued.header});
      } else {
        connection.submit_times.erase(queued.header.call_id);
      }
    }
  }

  static void release_calls(Connection& connection) {
    while (const auto queued = connection.queue.pop_sendable(connection.client.output)) {
      connection.queue.record_send(queued->header);
      connection.client.output.push(make_frame(queued->header));
    }
    connection.client.output.raise_limit(connection.queue.get_byte_limit());
  }

  void send_from_client(Connection& connection) {
    if (connection.is_paused) return;
    release_calls(connection);
    FrameQueue& output = connection.client.output;
    if (const auto demand = connection.queue.update_demand(output.get_sendable_size() > 0))
      output.push_credits(FrameType::kDemand, *demand);
    send_frames(connection, true);
  }

  void receive_on_client(Connection& connection, const std::vector<Frame>& frames) {
    if (connection.is_paused) {
      std::ranges::copy(frames, std::back_inserter(connection.unread_frames));
      return;
    }
    for (const auto& [header, credits, time] : frames) {
      if (header.type == FrameType::kCredit) {
        if (!get_group(connection).ignores_credits) connection.queue.set_limit(credits);
        connection.queue.set_server_busy(header.call_id != kNotBusy);
      } else if (header.type == FrameType::kProbe) {
        connection.queue.set_grant_fresh(true);
        release_calls(connection);
        connection.queue.set_grant_fresh(false);
        connection.client.output.push_probe();
      } else if (header.type == FrameType::kAdmission) {
        record_first_response(connection, header.call_id);
      } else if (header.type != FrameType::kWelcome) {
        record_first_response(connection, header.call_id);
        if (!connection.client.completes_message(header)) continue;
        const TimePoint submit_time = connection.submit_times.extract(header.call_id).mapped();
        const bool is_refused = header.type == FrameType::kBusy;
        record_latency(connection, submit_time, is_refused ? 60s : now_ - submit_time);
        results_[connection.group_index].calls_per_second += is_refused ? 0 : 1;
      }
    }
    send_from_client(connection);
    refuse_withheld_calls(connection);
  }

  void record_latency(const Connection& connection, TimePoint submit_time, Duration latency) {
    Duration& maximum = results_[connection.group_index].max_latency;
    maximum = std::max(maximum, latency);
    if (submit_time >= half_time_) latencies_[connection.group_index].push_back(latency);
  }

  void record_first_response(Connection& connection, uint32_t call_id) {
    const auto entry = connection.unanswered_submit_times.extract(call_id);
    if (!entry) return;
    GroupResult& result = results_[connection.group_index];
    const Duration wait = now_ - entry.mapped();
    result.max_first_response = std::max(result.max_first_response, wait);
    if (entry.mapped() >= half_time_)
      result.late_first_response = std::max(result.late_first_response, wait);
  }

  void receive_on_server(Connection& connection, const std::vector<Frame>& frames) {
    for (const Frame& frame : frames) connection.input.emplace_back(frame).arrival_time = now_;
    request_turn(connection);
    Loop& loop = connection.loop;
    if (std::exchange(loop.is_busy, true)) return;
    loop.queue.record_idle_capacity((now_ - loop.idle_time).count());
    run_turn(loop);
  }

  void request_turn(Connection& connection) {
    if (connection.is_queued() || connection.input.empty()) return;
    Loop& loop = connection.loop;
    connection.credits.set_awaiting_turn(true);
    if (connection.credits.is_over_cpu_share()) loop.queue.mark_heavy(*connection.flow);
    loop.queue.push(*connection.flow, connection,
                    connection.input.front().arrival_time + sched::kQueueTimeout);
  }

  void run_turn(Loop& loop) {
    if (!loop.queue.has_next()) {
      loop.is_busy = false;
      loop.idle_time = now_;
      return;
    }
    FairQueue::Entry* expired = loop.queue.pop_expired(now_);
    auto& connection =
        static_cast<Connection&>(expired != nullptr ? *expired : loop.queue.pop_next());
    connection.credits.set_awaiting_turn(false);
    connection.credits.record_turn(connection.input.front().arrival_time,
                                   connection.input.front().arrival_time,
                                   loop.queue.is_light(*connection.flow), now_);
    Duration cost = kTurnOverhead;
    while (!connection.input.empty() && cost < sched::kTurnDuration && !connection.is_closed) {
      cost += process_frame(connection, connection.input.front(), expired != nullptr);
      connection.input.pop_front();
    }
    loop.queue.charge(*connection.flow, cost.count());
    connection.credits.record_cpu_time(cost);
    schedule(now_ + cost + std::exchange(loop.added_cost, 0s), [this, &connection, &loop] {
      if (!connection.is_closed) {
        if (connection.input.empty() || connection.credits.get_input_wait() >= sched::kLoopBurst)
          send_from_server(connection);
        request_turn(connection);
      }
      run_turn(loop);
    });
  }

  // Returns its CPU time.
  Duration process_frame(Connection& connection, const Frame& frame, bool should_shed) {
    const FrameHeader& header = frame.header;
    const ClientGroupModel& group = get_group(connection);
    sched::CreditLedger& ledger = connection.credits.get_ledger();
    if (header.type == FrameType::kDemand) {
      ledger.record_demand(frame.credits);
    } else if (header.type == FrameType::kProbe) {
      CHECK(ledger.record_probe_return(frame.arrival_time, group.round_trip));
    } else if (connection.credits.must_disconnect()) {
      ++results_[connection.group_index].disconnect_count;
      close_connection(connection);
    } else {
      if (header.type == FrameType::kCall) ledger.record_call(header.get_credit_bytes());
      if (header.type == FrameType::kFragment || header.get_credit_bytes() > 0)
        ledger.record_request_bytes(header.get_attached_size());
      if (header.is_fragmented != 0 && ledger.has_uncovered_request())
        connection.server.output.push(
            make_frame({.type = FrameType::kAdmission, .call_id = header.call_id}));
      if (!connection.server.completes_message(header)) return 0s;
      const FrameHeader reply{.payload_size = should_shed ? 0 : draw_size(group, group.reply_bytes),
                              .type = should_shed ? FrameType::kBusy : FrameType::kReply,
                              .needs_credit = 1,
                              .call_id = header.call_id};
      ledger.record_reply(reply.get_credit_bytes());
      connection.server.output.push(make_frame(reply));
      return should_shed ? 0s : group.cpu_time;
    }
    return 0s;
  }

  static void apply_grant(Connection& connection, const sched::Grant& grant) {
    const bool needs_probe = connection.credits.get_ledger().apply_grant(grant);
    connection.server.output.raise_limit(connection.credits.get_ledger().get_output_limit());
    if (needs_probe) connection.server.output.push_probe();
  }

  // Returns whether it has sent anything.
  bool send_from_server(Connection& connection) {
    if (connection.is_closed) return false;
    FrameQueue& output = connection.server.output;
    if (const auto limit = connection.credits.exchange_credits(now_)) {
      output.push_credits(FrameType::kCredit, *limit,
                          connection.credits.get_ledger().is_busy() ? 0 : kNotBusy);
    }
    if (connection.loop.gate.get_queue().has_next()) start_credit_timer(connection.loop);
    if (output.get_sendable_size() == 0) return false;
    connection.credits.get_ledger().record_send();
    send_frames(connection, false);
    return true;
  }

  void distribute_grants(Loop& loop, const Connection* caller = nullptr) {
    while (const auto entry = pool_.take_grant(now_)) {
      auto& connection = static_cast<Connection&>(
          static_cast<sched::CreditExchange*>(entry->member)->get_connection());
      &connection == caller ? apply_grant(connection, entry->grant)
                            : schedule_flush(connection, entry->grant);
    }
    if (pool_.has_waiters()) start_credit_timer(loop);
  }

  // As in a Shard, the timer runs only while something waits.
  void start_credit_timer(Loop& loop) {
    if (std::exchange(loop.has_credit_timer, true)) return;
    schedule(now_ + sched::kProbeInterval, [this, &loop] {
      loop.has_credit_timer = false;
      sched::CreditExchange::admit_connections(loop.gate, now_);
      if (loop.gate.get_queue().has_next()) start_credit_timer(loop);
      distribute_grants(loop);
    });
  }

  void close_connection(Connection& connection) {
    if (std::exchange(connection.is_closed, true)) return;
    connection.loop.queue.remove(connection);
    connection.credits.leave_gate();
    pool_.remove_member(connection.credits, now_);
  }

  std::vector<ClientGroupModel> groups_;
  TimePoint now_ = kStartTime;
  TimePoint half_time_;
  std::mt19937_64 random_;
  std::multimap<TimePoint, Callback> events_;
  Link link_;
  std::vector<Link> uplinks_;
  sched::CreditPool pool_;
  std::array<Loop, kLoopCount> loops_;
  std::deque<Connection> connections_;
  std::vector<std::vector<Connection*>> clients_;  // Each group's current connections.
  std::vector<GroupResult> results_;
  std::vector<std::vector<Duration>> latencies_;
};

void Connection::submit_report(const sched::CreditReport& report) {
  simulation.submit_report(*this, report);
}

void Connection::schedule_flush() { simulation.schedule_flush(*this); }

}  // namespace

std::vector<GroupResult> simulate_overload(const LinkModel& link,
                                           const std::vector<ClientGroupModel>& groups,
                                           Duration duration, uint64_t seed) {
  return Simulation(link, groups, seed).run(duration);
}

}  // namespace cellfs::rpc
