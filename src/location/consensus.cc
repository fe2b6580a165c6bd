#include "location/consensus.h"

#include "auth/certificate.h"
#include "base/busy_error.h"
#include "base/log.h"
#include "base/random.h"
#include "location/fatal_error.h"
#include "rpc/refusal.h"

namespace cellfs::location {
namespace {

constexpr Duration kTickInterval = 20ms;
constexpr Duration kActivityInterval = 1s;
constexpr Duration kConfirmationTimeout = 400ms;
constexpr Duration kCommitTimeout = 10s;
constexpr Duration kMaxElectionDuration = 3s;  // After that, the cause is a missing majority.
constexpr size_t kMaxPendingRequestCount = 2048;
constexpr size_t kRetainedLogBytes = kMiB;  // Lets a follower that is just behind avoid a snapshot.
constexpr int kMaxMemberCount = 15;

raft::Options make_raft_options(const Config& config) {
  raft::Options options{.name = config.node.name, .evidence_wait = kEvidenceWait};
  for (const Endpoint& seed : config.cell.location_servers)
    options.seed_members.push_back(seed.name);
  return options;
}

std::optional<pb::ChangeMember::Request> parse_member_change(const pb::Command& command) {
  pb::ChangeMember::Request change;
  if (command.method_id() == rpc::get_declaration<pb::ChangeMember>().id() &&
      change.ParseFromString(command.request())) {
    return change;
  }
  return std::nullopt;
}

}  // namespace

Consensus::Consensus(const Config& config, const rpc::Credentials& credentials,
                     DataDirectory& directory, ServerActivity& activity, pb::LogWrite log,
                     const pb::LogBase& snapshot_base, raft::DiskState disk_state)
    : name_(config.node.name),
      directory_(directory),
      activity_(activity),
      node_(make_raft_options(config), std::move(log), disk_state, generate_random_id(),
            start_time_),
      transport_(thread_.get_loop(), config, credentials, activity),
      delivered_index_(snapshot_base.position().index()) {
  node_.install_snapshot(snapshot_base, start_time_);
  if (node_.get_disk_state() != raft::DiskState::kStale) serving_index_ = node_.get_commit_index();
}

void Consensus::start(ConsensusObserver& observer) {
  observer_ = &observer;
  post([this] { tick(); });
}

void Consensus::post(Callback callback) {
  thread_.get_loop().post([this, callback = std::move(callback)]() mutable {
    callback();
    schedule_flush();
  });
}

void Consensus::deliver_messages(std::string sender, pb::DeliverRaftMessages::Request request) {
  for (const std::string& server : request.polling_servers()) {
    activity_.record_report(server, Clock::now());
  }
  if (request.messages().empty()) return;
  post([this, sender = std::move(sender), request = std::move(request)]() mutable {
    transport_.set_address(sender, request.sender_address());
    for (pb::RaftMessage& message : *request.mutable_messages()) {
      for (const pb::RaftMember& member : message.recovery_reply().configuration().members()) {
        if (transport_.get_endpoint(member.name()).address.empty()) {
          transport_.set_address(member.name(), member.address());
        }
      }
      message.set_from(sender);
      node_.receive(std::move(message), Clock::now());
    }
  });
}

void Consensus::submit(pb::ForwardCommand::Request request, bool may_forward, TimePoint deadline,
                       IndexCallback on_index) {
  post([this, request = std::move(request), may_forward, deadline,
        on_index = std::move(on_index)]() mutable {
    if (conditions_.get_waiter_count() >= kMaxPendingRequestCount && request.has_command()) {
      on_index(make_busy_error(50ms, "too many changes are in progress"));
    } else if (node_.get_role() == raft::Role::kLeader) {
      spawn_task(commit_request(std::move(request), deadline), std::move(on_index));
    } else if (may_forward && !node_.get_leader().empty()) {
      spawn_task(forward_request(std::move(request), deadline), std::move(on_index));
    } else {
      on_index(make_refusal());
    }
  });
}

Task<Result<uint64_t>> Consensus::commit_request(pb::ForwardCommand::Request request,
                                                 TimePoint deadline) {
  const uint64_t round = node_.start_confirmation();
  const auto is_deposed = [this, term = node_.get_term()] {
    return node_.get_role() != raft::Role::kLeader || node_.get_term() != term;
  };
  const auto change = parse_member_change(request.command());
  const auto is_confirmed = [&] {
    return node_.get_confirmed_round() >= round &&
           (!change || !change->address().empty() ||
            node_.check_removal(change->name(), round, Clock::now()));
  };
  co_await conditions_.wait_until([&] { return is_deposed() || is_confirmed(); },
                                  Clock::now() + kConfirmationTimeout);
  if (node_.get_confirmed_round() < round) co_return make_refusal();
  if (!request.has_command()) co_return node_.get_commit_index();
  if (change) {
    // It takes effect when it is appended, which precedes the check of its request ID.
    if (node_.get_log().get_configuration_index() > request.applied_index())
      co_return make_busy_error(50ms, "another change of the member set is in progress");
    if (change->address().empty()) CO_TRY(node_.check_removal(change->name(), round, Clock::now()));
  }

  CO_TRY(rpc::check_call_deadline(deadline, Clock::now()));
  stamp_command(*request.mutable_command());
  CO_TRY_ASSIGN(const raft::Position position, propose(request.command()));
  schedule_flush();
  const auto is_committed = [&] {
    return node_.get_commit_index() >= position.index && node_.get_log().contains(position);
  };
  co_await conditions_.wait_until([&] { return is_deposed() || is_committed(); },
                                  Clock::now() + kCommitTimeout);
  if (is_committed()) co_return position.index;
  co_return make_error(ErrorCode::kOutcomeUnknown, "{} lost its majority during the change", name_);
}

void Consensus::stamp_command(pb::Command& command) {
  const TimePoint now = Clock::now();
  if (std::exchange(stamp_term_, node_.get_term()) != node_.get_term()) stamp_time_ = now;
  command.set_elapsed_ns((now - std::exchange(stamp_time_, now)).count());
  command.set_time_ns(get_wall_time_ns());
}

Result<raft::Position> Consensus::propose(const pb::Command& command) {
  const auto parsed = parse_member_change(command);
  if (!parsed) return node_.propose(command.SerializeAsString());
  const pb::ChangeMember::Request& change = *parsed;
  if (change.address().empty()) {
    return node_.propose_removal(change.name(), command.SerializeAsString(), Clock::now());
  }
  TRY(auth::validate_node_name(change.name()));
  TRY(parse_address(change.address()));
  if (node_.get_log().get_configuration().members_size() >= kMaxMemberCount) {
    return make_error(ErrorCode::kTooLarge, "a cell has at most {} members", kMaxMemberCount);
  }
  pb::RaftMember member;
  member.set_name(change.name());
  member.set_address(change.address());
  return node_.propose_addition(std::move(member), command.SerializeAsString(), Clock::now());
}

Task<Result<uint64_t>> Consensus::forward_request(pb::ForwardCommand::Request request,
                                                  TimePoint proposal_deadline) {
  const std::string leader = node_.get_leader();
  const TimePoint deadline =
      Clock::now() + (request.has_command() ? kCommitTimeout : 2 * kConfirmationTimeout);
  const Completion<Result<pb::ForwardCommand::Reply>> completion;
  transport_.get_forwarding_channel(leader)->start_call(
      rpc::get_declaration<pb::ForwardCommand>(), request, deadline,
      [this, completion](Result<std::string_view> payload) {
        completion.set_value(
            rpc::Channel::parse_payload<pb::ForwardCommand::Reply>(std::move(payload)));
        schedule_flush();
      },
      proposal_deadline);
  co_await conditions_.wait_until(
      [&] { return completion.is_set() || node_.get_leader() != leader; }, TimePoint::max());
  completion.set_value(
      make_error(ErrorCode::kOutcomeUnknown, "sync site {} did not answer", leader));
  const Result<pb::ForwardCommand::Reply> reply = co_await completion;
  if (reply) co_return reply->commit_index();
  const ErrorCode code = reply.error().code;
  if (!request.has_command() || code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout) {
    co_return make_refusal();
  }
  co_return std::unexpected(reply.error());
}

std::unexpected<Error> Consensus::make_refusal() const {
  const bool is_electing =
      Clock::now() < std::max(start_time_, node_.get_leader_contact_time()) + kMaxElectionDuration;
  return make_error(is_electing ? ErrorCode::kNotLeader : ErrorCode::kNoMajority,
                    "{} reaches no sync site", name_);
}

void Consensus::record_snapshot(pb::LogBase base) {
  post([this, base = std::move(base)] {
    node_.install_snapshot(base, Clock::now());
    uint64_t index = base.position().index();
    delivered_index_ = std::max(delivered_index_, index);
    const raft::Log& log = node_.get_log();
    for (size_t byte_count = 0; index > log.get_base().index && byte_count < kRetainedLogBytes;) {
      byte_count += log.get_entry(index--).ByteSizeLong();
    }
    node_.compact_log(index);
  });
}

void Consensus::vouch_for_disk(pb::Command command) {
  command.set_time_ns(get_wall_time_ns());
  post([this, bytes = command.SerializeAsString()] { node_.vouch_for_disk(bytes); });
}

void Consensus::abandon_members(std::set<std::string> lost_members,
                                std::vector<pb::Command> commands) {
  std::vector<std::string> serialized_commands;
  for (pb::Command& command : commands) {
    command.set_time_ns(get_wall_time_ns());
    serialized_commands.push_back(command.SerializeAsString());
  }
  post([this, lost_members = std::move(lost_members), commands = std::move(serialized_commands)] {
    node_.abandon_members(lost_members, commands, Clock::now());
  });
}

void Consensus::set_known_commit(raft::Position position) {
  post([this, position] { node_.set_known_commit(position); });
}

void Consensus::tick() {
  const TimePoint now = Clock::now();
  activity_.record_tick(now);
  node_.tick(now);
  if (now >= activity_time_) {
    activity_time_ = now + kActivityInterval;
    for (const pb::RaftMember& member : node_.get_log().get_configuration().members()) {
      if (member.name() != name_) transport_.send_activity(member.name());
    }
  }
  flush();
  tick_timer_.start_at(now + kTickInterval, [this] { tick(); });
}

void Consensus::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  thread_.get_loop().defer([this] {
    is_flush_scheduled_ = false;
    flush();
  });
}

void Consensus::flush() {
  if (has_diverged_) return;
  conditions_.notify();
  const raft::Log& log = node_.get_log();
  if (std::exchange(configuration_index_, log.get_configuration_index()) !=
      log.get_configuration_index()) {
    for (const pb::RaftMember& member : log.get_configuration().members()) {
      transport_.set_address(member.name(), member.address());
    }
  }
  raft::Output output = node_.take_output(Clock::now());
  if (output.has_diverged) {
    has_diverged_ = true;
    serving_index_ = UINT64_MAX;
    return observer_->handle_divergence(transport_.get_endpoint(node_.get_leader()));
  }
  if (output.write) start_write(*std::move(output.write));
  transport_.send_messages(std::move(output.messages));
  if (!output.snapshot_source.empty()) {
    observer_->handle_snapshot_offer(transport_.get_endpoint(output.snapshot_source));
  }
  publish_status();
  deliver_committed();
}

void Consensus::start_write(pb::LogWrite write) {
  const bool is_current = node_.get_disk_state() == raft::DiskState::kCurrent;
  log_writer_.post([this, write = std::move(write), is_current]() mutable {
    exit_on_error(directory_.write_log(std::move(write), is_current));
    post([this] { node_.finish_write(Clock::now()); });
  });
}

void Consensus::deliver_committed() {
  const uint64_t first_index = delivered_index_ + 1;
  std::vector<pb::LogEntry> entries;
  while (delivered_index_ < node_.get_commit_index()) {
    entries.push_back(node_.get_log().get_entry(++delivered_index_));
  }
  if (!entries.empty()) observer_->handle_committed(first_index, std::move(entries));
}

void Consensus::publish_status() {
  leader_contact_time_ = node_.get_leader_contact_time();
  ConsensusStatus status{
      .role = node_.get_role(),
      .disk_state = node_.get_disk_state(),
      .leader = node_.get_leader(),
      .term = node_.get_term(),
      .commit_index = node_.get_commit_index(),
      .last_index = node_.get_log().get_last_index(),
      .leader_change_count = status_.leader_change_count,
      .is_member = raft::find_member(node_.get_log().get_configuration(), name_) != nullptr,
      .unresponsive_followers = node_.list_unresponsive_followers(Clock::now()),
  };
  if (status.leader != status_.leader && !status.leader.empty()) {
    ++status.leader_change_count;
    log_info("{} is the sync site in term {}", status.leader, status.term);
    transport_.reset_forwarding_channel(status.leader);
  }
  if (serving_index_ == UINT64_MAX && status.disk_state == raft::DiskState::kCurrent &&
      get_leader_contact_age() < kConfirmationTimeout) {
    serving_index_ = status.commit_index;
  }
  const std::lock_guard lock(status_mutex_);
  status_ = std::move(status);
}

ConsensusStatus Consensus::get_status() const {
  const std::lock_guard lock(status_mutex_);
  return status_;
}

}  // namespace cellfs::location
