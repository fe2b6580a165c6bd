#include "location_client/location_members.h"

#include <fmt/format.h>

#include <map>
#include <random>
#include <set>
#include <span>

#include "auth/token.h"
#include "base/checksum.h"
#include "base/random.h"
#include "runtime/address_resolver.h"

namespace cellfs::client {
namespace {

constexpr Duration kFirstHedgeDelay = 50ms;
constexpr Duration kRetryDelay = 25ms;
// In each interval, one lookup asks this many members kRetryDelay apart, to pass silent ones.
constexpr size_t kQuickAttemptCount = 4;
constexpr Duration kQuickHedgeInterval = 5s;
constexpr Duration kFresherReplyTimeout = 200ms;
// After a second member without the sync site, there probably is none.
constexpr Duration kMinorityReplyTimeout = 25ms;
constexpr Duration kFailedSearchInterval = 5s;
constexpr Duration kReadAttemptTimeout = 5s;
constexpr Duration kFirstWriteAttemptTimeout = 500ms;
constexpr Duration kMaxWriteAttemptTimeout = 8s;
constexpr Duration kRefusalTimeout = 1400ms;  // Longer than an election.
constexpr Duration kMaxWriteDuration = 5min;  // Shorter than the database retains a request ID.
constexpr Duration kWriteMemberLifetime = 20ms;
constexpr Duration kIdleTimeout = 3s;
constexpr Duration kMaxLeaderContactAge = 2s;

bool is_majority_error(ErrorCode code) {
  return code == ErrorCode::kNotLeader || code == ErrorCode::kNoMajority;
}

// Whether another member, or a later attempt, may succeed.
bool is_transient(ErrorCode code) {
  return is_majority_error(code) || code == ErrorCode::kBusy || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kTimeout || code == ErrorCode::kOutcomeUnknown ||
         code == ErrorCode::kCancelled;
}

bool may_succeed_on_retry(const Error& error, const rpc::Credentials& credentials) {
  return is_transient(error.code) || auth::is_disputed_expiry(error, credentials.token);
}

// Whether the error can precede the lookup of the request ID, and so says nothing about an earlier
// attempt.
bool is_refusal(ErrorCode code) {
  return is_transient(code) || code == ErrorCode::kUnauthenticated ||
         code == ErrorCode::kAccessDenied || code == ErrorCode::kUnsupported ||
         code == ErrorCode::kUnsupportedVersion;
}

bool has_leader_contact(const pb::Freshness& freshness) {
  return freshness.leader_contact_age_ms() * 1ms <= kMaxLeaderContactAge;
}

Result<std::string> copy_payload(Result<std::string_view> reply) {
  TRY_ASSIGN(const std::string_view payload, std::move(reply));
  return std::string(payload);
}

}  // namespace

struct LocationMembers::Read {
  struct Attempt {
    bool is_pending = false;
    std::optional<Error> last_error;
    TimePoint retry_time;
  };

  // The error to report if no member can be expected to answer.
  std::optional<Error> find_failure(size_t member_count, TimePoint now) const {
    if (expiry_member_names.size() > member_count / 2) return expiry_error;
    if (now < std::min(deadline, start_time + kRefusalTimeout)) return std::nullopt;
    std::vector<std::string> answering_names;
    size_t electing_count = 0;
    bool is_busy = false;
    std::string cause = "no reply";
    for (const auto& [name, attempt] : attempts) {
      if (!attempt.last_error) continue;
      const ErrorCode code = attempt.last_error->code;
      if (is_majority_error(code)) answering_names.push_back(name);
      if (code == ErrorCode::kNotLeader) ++electing_count;
      is_busy |= code == ErrorCode::kBusy;
      cause = attempt.last_error->message;
    }
    if (now < deadline && (is_busy || electing_count > member_count / 2)) return std::nullopt;
    if (!answering_names.empty()) {
      return make_error(ErrorCode::kNoMajority,
                        "the location database has no majority: {} of {} members answer ({})",
                        answering_names.size(), member_count, fmt::join(answering_names, ", "))
          .error();
    }
    const bool has_first_attempt = std::ranges::any_of(
        attempts, [](const auto& entry) { return !entry.second.last_error.has_value(); });
    if (now < deadline && has_first_attempt) return std::nullopt;
    if (expiry_error) return expiry_error;
    return make_error(now < deadline ? ErrorCode::kUnavailable : ErrorCode::kTimeout,
                      "none of the {} location servers answers: {}", member_count, cause)
        .error();
  }

  TimePoint start_time;
  TimePoint deadline;
  Duration expected_wait;
  TimePoint next_attempt_time;
  size_t pending_count = 0;
  bool hedges_quickly = false;
  std::map<std::string, Attempt> attempts;  // By member name.
  // A minority that calls a valid token expired may have wrong clocks.
  std::set<std::string> expiry_member_names;
  std::optional<Error> expiry_error;
  std::optional<Result<std::string>> result;
  Completion<> wakeup;
};

LocationMembers::LocationMembers(EventLoop& loop, rpc::Credentials credentials,
                                 const std::vector<Endpoint>& endpoints)
    : loop_(loop),
      credentials_(std::move(credentials)),
      idle_timer_(loop),
      client_id_(generate_random_id()) {
  set_endpoints(endpoints);
}

Task<Result<std::string>> LocationMembers::send_read(const pb::MethodDeclaration& method,
                                                     const rpc::Message& request,
                                                     Duration expected_wait, TimePoint deadline) {
  const auto self = shared_from_this();
  const auto read = std::make_shared<Read>(
      Read{.start_time = Clock::now(), .deadline = deadline, .expected_wait = expected_wait});
  read->hedges_quickly = method.id() == rpc::get_declaration<pb::LookupVolume>().id() &&
                         read->start_time >= next_quick_hedge_time_;
  Timer timer(loop_);
  while (true) {
    CO_TRY(check_is_open());
    if (read->result) co_return *std::move(read->result);
    const TimePoint now = Clock::now();
    if (auto error = read->find_failure(members_.size(), now)) {
      // A member that refused this read may answer the next, unlike one that is silent.
      for (const MemberPointer& member : auto(members_)) {
        const Read::Attempt& attempt = read->attempts[member->endpoint.name];
        if (attempt.is_pending && !attempt.last_error) move_to_back(member);
      }
      reload_config();
      co_return std::unexpected(*error);
    }
    start_due_attempts(read, method, request);
    const Completion<> wakeup = read->wakeup = {};
    timer.start_at(std::min(deadline, std::clamp(read->next_attempt_time, now + kRetryDelay,
                                                 now + expected_wait + 4 * kRetryDelay)),
                   [wakeup] { wakeup.set_value(); });
    co_await wakeup;
  }
}

void LocationMembers::start_due_attempts(const std::shared_ptr<Read>& read,
                                         const pb::MethodDeclaration& method,
                                         const rpc::Message& request) {
  // A frozen member is indistinguishable from a long poll without events, so two members get it.
  const size_t min_pending_count = read->expected_wait > 0s ? 2 : 1;
  const TimePoint now = Clock::now();
  for (const MemberPointer& member : members_) {
    if (read->pending_count >= min_pending_count && now < read->next_attempt_time) return;
    Read::Attempt& attempt = read->attempts[member->endpoint.name];
    if (attempt.is_pending || now < attempt.retry_time) continue;
    attempt.is_pending = true;
    // The delay doubles with each unanswered attempt, which limits the load that hedging adds.
    read->next_attempt_time =
        now + read->expected_wait + kFirstHedgeDelay * (1 << read->pending_count++);
    if (read->hedges_quickly && read->pending_count < kQuickAttemptCount) {
      read->next_attempt_time = now + kRetryDelay;
      if (read->pending_count > 2) next_quick_hedge_time_ = now + kQuickHedgeInterval;
    }
    start_call(member, method, request,
               std::min(read->deadline, now + read->expected_wait + kReadAttemptTimeout),
               [this, read, member](Result<std::string_view> reply) {
                 finish_attempt(*read, member, std::move(reply));
               });
  }
}

void LocationMembers::finish_attempt(Read& read, const MemberPointer& member,
                                     Result<std::string_view> reply) {
  Read::Attempt& attempt = read.attempts[member->endpoint.name];
  attempt.is_pending = false;
  --read.pending_count;
  if (!reply && auth::is_disputed_expiry(reply.error(), credentials_.token)) {
    read.expiry_member_names.insert(member->endpoint.name);
    read.expiry_error = reply.error();
  }
  if (!reply && may_succeed_on_retry(reply.error(), credentials_)) {
    const TimePoint now = Clock::now();
    attempt.retry_time = now + std::max<Duration>({kRetryDelay, reply.error().retry_delay,
                                                   (now - read.start_time) / 8});
    // Slow DNS says nothing about the member.
    if (reply.error().code != ErrorCode::kTimeout ||
        !is_awaiting_first_lookup(member->endpoint.address))
      attempt.last_error = std::move(reply).error();
    read.next_attempt_time = now;
    move_to_back(member);
  } else if (!read.result) {
    read.result = copy_payload(std::move(reply));
    move_to_front(member);
  }
  Completion<>(read.wakeup).set_value();
}

Task<Result<std::string>> LocationMembers::send_write(const pb::MethodDeclaration& method,
                                                      const rpc::Message& request,
                                                      pb::RequestId& request_id,
                                                      TimePoint deadline) {
  const auto self = shared_from_this();
  const uint64_t sequence = ++last_sequence_;
  pending_sequences_.insert(sequence);
  request_id.set_client_id(client_id_);
  request_id.set_sequence(sequence);
  request_id.set_first_pending_sequence(*pending_sequences_.begin());
  auto reply =
      co_await retry_write(method, request, std::min(deadline, Clock::now() + kMaxWriteDuration));
  pending_sequences_.erase(sequence);
  co_return reply;
}

Task<Result<std::string>> LocationMembers::retry_write(const pb::MethodDeclaration& method,
                                                       const rpc::Message& request,
                                                       TimePoint deadline) {
  std::optional<TimePoint> fence_time;  // No unanswered attempt can begin later.
  Duration timeout = kFirstWriteAttemptTimeout;
  Error error;
  while (true) {
    const Result<MemberPointer> member = co_await find_write_member(deadline);
    if (!member) {
      error = member.error();
      break;
    }
    const Completion<Result<std::string>> completion;
    const TimePoint attempt_deadline = std::min(deadline, Clock::now() + timeout);
    start_call(*member, method, request, attempt_deadline,
               [completion](Result<std::string_view> reply) {
                 completion.set_value(copy_payload(std::move(reply)));
               });
    Result<std::string> reply = co_await completion;
    if (reply || !is_refusal(reply.error().code)) {
      write_member_ = *member;
      last_write_time_ = Clock::now();
      co_return reply;
    }
    error = std::move(reply).error();
    if (error.code == ErrorCode::kOutcomeUnknown) fence_time = attempt_deadline;
    write_member_.reset();
    move_to_back(*member);
    const Duration delay = std::max<Duration>(kRetryDelay, error.retry_delay);
    if (is_closed_ || !may_succeed_on_retry(error, credentials_) ||
        Clock::now() + delay >= deadline)
      break;
    timeout = std::min(2 * timeout, kMaxWriteAttemptTimeout);
    co_await loop_.sleep_for(delay);
  }
  if (!fence_time) co_return std::unexpected(std::move(error));
  if (!is_closed_) co_await loop_.sleep_for(*fence_time - Clock::now());
  co_return make_error(ErrorCode::kOutcomeUnknown, "the change may have been executed: {}",
                       error.message);
}

// A write that is sent to a frozen or isolated member has an unknown outcome. A hedged read finds a
// member that reaches a majority first, so that a write without one is plainly refused.
Task<Result<LocationMembers::MemberPointer>> LocationMembers::find_write_member(
    TimePoint deadline) {
  MemberPointer member = write_member_.lock();
  if (member && !is_closed_ && Clock::now() < last_write_time_ + kWriteMemberLifetime) {
    co_return member;
  }
  CO_TRY(co_await send_read(rpc::get_declaration<pb::ConfirmMajority>(),
                            pb::ConfirmMajority::Request(), 0s, deadline));
  co_return members_.front();
}

void LocationMembers::start_call(const MemberPointer& member, const pb::MethodDeclaration& method,
                                 const rpc::Message& request, TimePoint deadline,
                                 rpc::Channel::ReplyCallback on_reply) {
  ++member->pending_count;
  if (!member->channel) {
    member->channel = std::make_unique<rpc::Channel>(loop_, credentials_, member->endpoint,
                                                     SessionId{generate_random_id()});
    idle_timer_.start_at(Clock::now() + kIdleTimeout, [this] { close_idle_channels(); });
  }
  member->channel->start_call(method, request, deadline,
                              [self = shared_from_this(), member, on_reply = std::move(on_reply)](
                                  Result<std::string_view> reply) mutable {
                                --member->pending_count;
                                member->last_use_time = Clock::now();
                                on_reply(std::move(reply));
                              });
}

bool LocationMembers::observe_freshness(const pb::Freshness& freshness, Duration expected_wait) {
  if (!has_leader_contact(freshness)) {
    if (expected_wait == 0s) return Clock::now() >= next_search_time_;
    move_to_back(members_.front());  // The next long poll goes to other members.
    return false;
  }
  if (freshness.member_set_checksum() != member_set_checksum_ && !is_fetching_member_set_) {
    spawn_task(fetch_member_set());
  }
  return false;
}

Task<std::optional<std::string>> LocationMembers::find_fresher_reply(
    const pb::MethodDeclaration& method, const rpc::Message& request, uint64_t applied_index,
    FreshnessParser parse_freshness, TimePoint deadline) {
  struct Search {
    uint64_t applied_index;
    TimePoint end_time;
    size_t pending_count;
    bool has_fresh_reply = false;
    std::optional<std::string> payload;
    Completion<> wakeup;
  };
  const auto self = shared_from_this();
  const auto search = std::make_shared<Search>(
      Search{.applied_index = applied_index,
             .end_time = std::min(deadline, Clock::now() + kFresherReplyTimeout),
             .pending_count = members_.size() - 1});
  for (const MemberPointer& member : std::span(members_).subspan(1)) {
    // A reply after the end of the search still selects the member for the next read.
    const auto handle_reply = [this, search, member,
                               parse_freshness](Result<std::string_view> reply) {
      --search->pending_count;
      if (const auto freshness = parse_freshness(reply); freshness && !search->has_fresh_reply) {
        search->has_fresh_reply = has_leader_contact(*freshness);
        search->end_time = std::min(search->end_time, Clock::now() + kMinorityReplyTimeout);
        if (search->has_fresh_reply || freshness->applied_index() > search->applied_index) {
          search->applied_index = freshness->applied_index();
          search->payload = *reply;
          move_to_front(member);
        }
      }
      Completion<>(search->wakeup).set_value();
    };
    start_call(member, method, request, Clock::now() + kRefusalTimeout, handle_reply);
  }
  Timer timer(loop_);
  while (!search->has_fresh_reply && search->pending_count > 0 && Clock::now() < search->end_time) {
    const Completion<> wakeup = search->wakeup = {};
    timer.start_at(search->end_time, [wakeup] { wakeup.set_value(); });
    co_await wakeup;
  }
  if (!search->has_fresh_reply) next_search_time_ = Clock::now() + kFailedSearchInterval;
  co_return search->payload;
}

Task<> LocationMembers::fetch_member_set() {
  const auto self = shared_from_this();
  is_fetching_member_set_ = true;
  pb::ListServers::Request request;
  request.set_requires_linearizable(true);
  const Result<std::string> payload = co_await send_read(
      rpc::get_declaration<pb::ListServers>(), request, 0s, Clock::now() + kReadAttemptTimeout);
  is_fetching_member_set_ = false;
  pb::ListServers::Reply reply;
  if (!payload || !reply.ParseFromString(*payload)) co_return;
  std::vector<Endpoint> endpoints;
  for (const pb::ServerEntry& server : reply.servers()) {
    if (server.kind() == pb::SERVER_KIND_LOCATION) {
      endpoints.push_back({server.name(), server.address()});
    }
  }
  if (!endpoints.empty()) set_endpoints(endpoints);
}

// An idle client can miss the replacement of every member that it knows.
void LocationMembers::reload_config() {
  if (config_.config_file.empty() || Clock::now() < next_reload_time_) return;
  next_reload_time_ = Clock::now() + kRefusalTimeout;
  const Result<Config> config = load_config(config_.config_file);
  if (!config || config->cell.name != config_.name ||
      config->cell.location_servers == config_.location_servers) {
    return;
  }
  config_ = config->cell;
  set_endpoints(config_.location_servers);
}

void LocationMembers::set_endpoints(const std::vector<Endpoint>& endpoints) {
  std::vector<MemberPointer> members;
  for (const Endpoint& endpoint : endpoints) {
    const auto known = std::ranges::find(members_, endpoint, &Member::endpoint);
    members.push_back(known != members_.end() ? *known : std::make_shared<Member>(endpoint));
  }
  // Spreads clients over the members.
  std::ranges::shuffle(members, std::minstd_rand(client_id_));
  members_ = std::move(members);
  member_set_checksum_ = compute_member_set_checksum(endpoints);
}

std::vector<Endpoint> LocationMembers::get_endpoints() const {
  std::vector<Endpoint> endpoints;
  std::ranges::transform(members_, std::back_inserter(endpoints), &Member::endpoint);
  return endpoints;
}

void LocationMembers::move_to_front(const MemberPointer& member) {
  const auto position = std::ranges::find(members_, member);
  if (position != members_.end()) std::rotate(members_.begin(), position, position + 1);
}

void LocationMembers::move_to_back(const MemberPointer& member) {
  const auto position = std::ranges::find(members_, member);
  if (position != members_.end()) std::rotate(position, position + 1, members_.end());
}

void LocationMembers::close_idle_channels() {
  const TimePoint now = Clock::now();
  for (const MemberPointer& member : members_) {
    if (member->pending_count == 0 && now >= member->last_use_time + kIdleTimeout / 2) {
      member->channel.reset();
    }
    if (member->channel) {
      idle_timer_.start_at(now + kIdleTimeout, [this] { close_idle_channels(); });
    }
  }
}

void LocationMembers::set_token(std::string token) {
  credentials_.token = std::move(token);
  for (const MemberPointer& member : members_) {
    if (member->channel) member->channel->set_token(credentials_.token);
  }
}

void LocationMembers::close() {
  is_closed_ = true;
  idle_timer_.cancel();
  for (const MemberPointer& member : std::exchange(members_, {})) member->channel.reset();
}

Result<> LocationMembers::check_is_open() const {
  if (is_closed_) return make_error(ErrorCode::kCancelled, "the location client was closed");
  return {};
}

uint64_t compute_member_set_checksum(const std::vector<Endpoint>& endpoints) {
  uint64_t sum = 0;
  for (const auto& [name, address] : endpoints) {
    sum += compute_checksum(fmt::format("{} {}", name, address));
  }
  return sum;
}

}  // namespace cellfs::client
