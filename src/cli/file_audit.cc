#include "cli/file_audit.h"

#include <fmt/format.h>

#include "auth/acl.h"
#include "base/units.h"
#include "location_client/identity_calls.h"
#include "maintenance/partitions.h"
#include "proto/file_audit.pb.h"

namespace cellfs::cli {
namespace {

constexpr size_t kMaxNoteCount = 10;
constexpr Duration kConnectionTimeout = 5s;
constexpr Duration kRetryDelay = 200ms;
constexpr std::array kTransientErrors = {ErrorCode::kMoved,        ErrorCode::kClaimed,
                                         ErrorCode::kNoSuchVolume, ErrorCode::kOffline,
                                         ErrorCode::kUnavailable,  ErrorCode::kOutcomeUnknown,
                                         ErrorCode::kTimeout,      ErrorCode::kBusy};

using Names = std::map<int32_t, std::string>;

const char* describe_action(const pb::FileAuditEvent& event) {
  switch (event.record().action()) {
    case pb::FILE_ACTION_REMOVE:
      return "remove";
    case pb::FILE_ACTION_REPLACE:
      return "replace";
    case pb::FILE_ACTION_RENAME:
    case pb::FILE_ACTION_RENAME_OVER:
      return "rename";
    case pb::FILE_ACTION_EXCHANGE:
      return "exchange";
    case pb::FILE_ACTION_CHANGE_ACL:
    case pb::FILE_ACTION_REPLACE_ACL:
      return "acl";
    default:
      return "unknown";
  }
}

std::string describe_details(const pb::FileAuditEvent& event, const Names& names) {
  if (event.path().empty()) return "in another user's private directory";
  std::vector<std::string> entries;
  for (const pb::AclEntry& entry : event.record().acl().entries()) {
    entries.push_back(
        fmt::format("{}{} {}", entry.is_negative() ? "deny " : "", names.at(entry.principal()),
                    entry.rights() == 0 ? "none" : auth::format_rights(entry.rights())));
  }
  switch (event.record().action()) {
    case pb::FILE_ACTION_RENAME:
      return "to " + event.target_path();
    case pb::FILE_ACTION_RENAME_OVER:
      return fmt::format("to {}, which it replaced", event.target_path());
    case pb::FILE_ACTION_EXCHANGE:
      return "with " + event.target_path();
    case pb::FILE_ACTION_CHANGE_ACL:
      return fmt::to_string(fmt::join(entries, ", "));
    case pb::FILE_ACTION_REPLACE_ACL:
      return fmt::format("only {}", fmt::join(entries, ", "));
    default:
      return event.is_directory() ? "directory" : "";
  }
}

class FileAuditReader {
 public:
  FileAuditReader(Context& context, maintenance::Tool& tool, pb::ListFileAudit::Request request)
      : context_(context), tool_(tool), request_(std::move(request)) {}

  // Follows the volume through a move or a failover.
  Task<Result<>> read_volume() {
    while (true) {
      CO_TRY_ASSIGN(const auto found,
                    co_await context_.location.lookup_volume(VolumeId{request_.volume_id()},
                                                             client::Consistency::kAnyMember,
                                                             context_.get_deadline()));
      events_.clear();
      expiries_.clear();
      const Result<> result = co_await read_server(found.volume().server());
      const bool is_transient =
          !result && std::ranges::count(kTransientErrors, result.error().code) > 0;
      if (!is_transient || Clock::now() + kRetryDelay >= context_.get_deadline()) co_return result;
      co_await context_.loop.sleep_for(kRetryDelay);
    }
  }

  Task<> read_all_volumes() {
    std::vector<std::string> servers;
    for (const auto& [name, server] : tool_.get_servers()) {
      if (!maintenance::is_retired(server)) servers.push_back(name);
    }
    co_await run_concurrently(servers.size(), servers.size(),
                              [&](size_t index) { return read_server_or_report(servers[index]); });
  }

  Task<FileChanges> describe_changes() {
    drop_oldest_events();
    expiries_.resize(std::min(expiries_.size(), kMaxNoteCount));
    const Names names = co_await resolve_names();
    FileChanges result{.problems = problems_};
    for (const auto& [server, event] : events_) {
      const pb::FileAuditRecord& record = event.record();
      result.changes.push_back({record.time_ns(), record.volume_version(), server, event.volume(),
                                names.at(event.user()), record.client(), describe_action(event),
                                event.path(), event.target_path(), describe_details(event, names)});
    }
    for (const pb::ListFileAudit::Expiry& expiry : expiries_) {
      result.expiry_notes.push_back(fmt::format(
          "in {}, some of the records of {} from before {} have expired", expiry.volume(),
          names.at(expiry.user()), format_wall_time(expiry.time_ns())));
    }
    co_return result;
  }

 private:
  Task<> read_server_or_report(std::string server) {
    const Result<> result = co_await read_server(std::move(server));
    if (!result) problems_.push_back(result.error().message);
  }

  Task<Result<>> read_server(std::string server) {
    // A listing can take long, so a short call first tells whether the server answers at all.
    pb::ListFileAudit::Request probe;
    probe.set_after_volume_id(UINT64_MAX);
    const auto probed = co_await tool_.call<pb::ListFileAudit>(
        server, probe, context_.options.timeout.value_or(kConnectionTimeout));
    if (!probed && probed.error().code == ErrorCode::kUnsupported)
      co_return make_error(ErrorCode::kUnsupported, "{} keeps no file audit before 0.7.0", server);
    CO_TRY(probed);
    for (pb::ListFileAudit::Request request = request_;;) {
      CO_TRY_ASSIGN(const auto page, co_await tool_.call<pb::ListFileAudit>(server, request));
      for (const pb::FileAuditEvent& event : page.events()) events_.emplace_back(server, event);
      if (events_.size() / 2 > request_.max_count()) drop_oldest_events();
      std::ranges::copy(page.expiries(), std::back_inserter(expiries_));
      std::ranges::copy(page.problems(), std::back_inserter(problems_));
      if (!page.has_more() || (request.volume_id() != 0 && events_.size() >= request.max_count()))
        co_return {};
      request.set_after_volume_id(page.after_volume_id());
      request.clear_before();
      if (page.has_before()) *request.mutable_before() = page.before();
    }
  }

  void drop_oldest_events() {
    std::ranges::sort(events_, std::greater(),
                      [](const auto& item) { return item.second.record().time_ns(); });
    events_.resize(std::min<size_t>(events_.size(), request_.max_count()));
  }

  Task<Names> resolve_names() {
    std::set<int32_t> id_set;
    for (const auto& [server, event] : events_) {
      id_set.insert(event.user());
      for (const pb::AclEntry& entry : event.record().acl().entries())
        id_set.insert(entry.principal());
    }
    for (const pb::ListFileAudit::Expiry& expiry : expiries_) id_set.insert(expiry.user());
    const std::vector ids(id_set.begin(), id_set.end());
    const auto texts =
        co_await client::get_principal_names(context_.location, ids, tool_.get_deadline());
    Names names;
    for (size_t index = 0; index < ids.size(); ++index) names[ids[index]] = texts[index];
    co_return names;
  }

  Context& context_;
  maintenance::Tool& tool_;
  const pb::ListFileAudit::Request request_;
  std::vector<std::pair<std::string, pb::FileAuditEvent>> events_;  // With their servers.
  std::vector<pb::ListFileAudit::Expiry> expiries_;
  std::vector<std::string> problems_;
};

// Records outlive their users. If nobody has `name` now, it denotes its last removed holder.
Task<Result<pb::Principal>> find_last_holder(Context& context, std::string name) {
  Result<pb::Principal> holder =
      co_await client::find_principal(context.location, name, context.get_deadline());
  if (holder || holder.error().code != ErrorCode::kNotFound) co_return holder;
  const auto all = co_await client::follow_principals(
      context.location, {}, 0s, context.get_deadline(), client::Consistency::kAnyMember);
  if (!all && all.error().code == ErrorCode::kAccessDenied) co_return holder;
  CO_TRY(all);
  for (const pb::Principal& principal : all->principals()) {
    if (principal.name() == name && (!holder || principal.generation() > holder->generation()))
      holder = principal;
  }
  co_return holder;
}

}  // namespace

Task<Result<FileChanges>> list_file_changes(Context& context, maintenance::Tool& tool,
                                            FileChangeQuery query) {
  pb::ListFileAudit::Request request;
  request.set_volume_id(std::to_underlying(query.volume));
  request.set_max_count(std::min<uint64_t>(query.max_count, UINT32_MAX));
  if (!query.path.empty()) {
    std::string path = (Path("/") / query.path / "").lexically_normal();
    if (path.size() > 1) path.pop_back();
    request.set_path(path);
  }
  if (!query.user.empty()) {
    const auto user = co_await find_last_holder(context, query.user);
    // The other logs also know servers by name.
    if (!user && user.error().code == ErrorCode::kNotFound && request.volume_id() == 0)
      co_return FileChanges{};
    CO_TRY(user);
    request.set_user(user->id());
  }
  FileAuditReader reader(context, tool, request);
  if (request.volume_id() == 0) {
    co_await reader.read_all_volumes();
  } else {
    CO_TRY(co_await reader.read_volume());
  }
  co_return co_await reader.describe_changes();
}

}  // namespace cellfs::cli
