// `cellfs audit list`: the location database's audit log, merged with every node's audit file
// and the volumes' audit logs.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/file_audit.h"
#include "cli/volume_calls.h"
#include "location_client/identity_calls.h"
#include "maintenance/partitions.h"
#include "proto/supervisor.pb.h"
#include "rpc/server/audit_file.h"

namespace cellfs::cli {
namespace {

constexpr Duration kNodeTimeout = 5s;

struct AuditRow {
  rpc::AuditEntry entry;
  uint64_t sequence = 0;  // Only in the database.
  std::string node;       // Not in the database.
  std::optional<FileChange> file = {};
};

class ListAuditRecords : public ToolCommand {
 public:
  ListAuditRecords() : ToolCommand("audit") {}

 private:
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("--count", query_.max_count,
                           "How many of the latest records; default 100");
    arguments.add_optional("--user", query_.user, "Only this user's changes, also those of files");
    arguments.add_optional(
        "--volume", volume_name_,
        "Only changes of this volume, and its removals, renames and ACL changes");
    arguments.add_optional("--path", query_.path,
                           "With --volume: only changes of this file or tree, or above it");
  }

  Task<Result<>> run_tool(Context& context, maintenance::Tool& tool) override {
    if (!query_.path.empty() && volume_name_.empty())
      co_return make_error(ErrorCode::kInvalidArgument, "--path needs --volume");
    if (query_.path.starts_with(volume_name_ + ":/")) query_.path.erase(0, volume_name_.size() + 1);
    if (volume_name_.empty()) {
      CO_TRY(co_await read_database_records(context));
      CO_TRY(co_await read_audit_files(context));
    } else {
      CO_TRY(co_await read_volume_changes(context));
    }
    const bool lists_files = !volume_name_.empty() || !query_.user.empty();
    if (lists_files) CO_TRY(co_await read_file_changes(context, tool));
    print_result(describe_latest_rows(lists_files, context.options.prints_json),
                 context.options.prints_json);
    if (node_errors_.empty()) co_return {};
    co_return make_error(ErrorCode::kOutcomeUnknown, "the records of some nodes are missing: {}",
                         fmt::join(node_errors_, "; "));
  }

  Task<Result<>> read_volume_changes(Context& context) {
    CO_TRY_ASSIGN(const auto found, co_await read_with_fallback([&](auto consistency) {
                    return context.location.lookup_volume(volume_name_, consistency,
                                                          context.get_deadline());
                  }));
    query_.volume = VolumeId{found.volume().id()};
    if (!query_.path.empty()) co_return {};
    const Result<> read = co_await read_database_records(context);
    // An owner who is no operator sees only the changes of files.
    co_return read || read.error().code == ErrorCode::kAccessDenied ? Result<>() : read;
  }

  Task<Result<>> read_file_changes(Context& context, maintenance::Tool& tool) {
    CO_TRY_ASSIGN(FileChanges changes, co_await list_file_changes(context, tool, query_));
    for (FileChange& change : changes.changes) {
      rows_.push_back({{change.time_ns, change.user, change.action, change.details},
                       change.volume_version,
                       change.server,
                       change});
    }
    for (const std::string& note : changes.expiry_notes)
      fmt::print(stderr, "note: {}\n", escape_text(note));
    std::ranges::move(changes.problems, std::back_inserter(node_errors_));
    co_return {};
  }

  Task<Result<>> read_audit_files(Context& context) {
    CO_TRY_ASSIGN(const auto listing, co_await context.location.list_servers(
                                          client::Consistency::kAnyMember, context.get_deadline()));
    std::vector<Task<>> tasks;
    for (const pb::ServerEntry& server : listing.servers()) {
      if (!maintenance::is_retired(server)) tasks.push_back(read_node_records(context, server));
    }
    co_await wait_for_all(std::move(tasks));
    co_return {};
  }

  Task<Result<>> read_database_records(Context& context) {
    pb::ListAuditRecords::Request request;
    request.set_requires_linearizable(true);
    while (rows_.size() < query_.max_count) {
      CO_TRY_ASSIGN(const auto page, co_await read_page<pb::ListAuditRecords>(context, request));
      if (page.records().empty()) break;
      for (const pb::AuditRecord& record : page.records()) {
        request.set_before_sequence(record.sequence());
        add_row({.entry = {record.command().time_ns(), record.command().user_name(),
                           record.method(), client::describe_audited_request(record)},
                 .sequence = record.sequence()});
      }
    }
    co_return {};
  }

  Task<> read_node_records(Context& context, const pb::ServerEntry& server) {
    pb::ReadServerLog::Request request;
    request.set_line_count(UINT32_MAX);
    request.set_selects_audit_file(true);
    const auto reply =
        co_await context.open_channel({server.name(), server.supervisor_address()})
            ->call_until_admitted<pb::ReadServerLog>(
                request, Clock::now() + context.options.timeout.value_or(kNodeTimeout));
    if (!reply) co_return node_errors_.push_back(reply.error().message);
    for (const std::string& line : reply->lines()) {
      if (auto entry = rpc::parse_audit_entry(line))
        add_row({.entry = *std::move(entry), .node = server.name()});
    }
  }

  bool concerns_volume(const rpc::AuditEntry& entry) const {
    return (entry.request + " ")
               .contains(fmt::format("volume_id: {} ", std::to_underlying(query_.volume))) ||
           (entry.method == "CreateVolumes" &&
            entry.request.contains(fmt::format("name: \"{}\"", volume_name_)));
  }

  void add_row(AuditRow row) {
    if (!query_.user.empty() && row.entry.user != query_.user) return;
    if (volume_name_.empty() || concerns_volume(row.entry)) rows_.push_back(std::move(row));
  }

  Json describe_latest_rows(bool lists_files, bool prints_json) {
    std::ranges::sort(
        rows_, {}, [](const AuditRow& row) { return std::pair(row.entry.time_ns, row.sequence); });
    const auto describe_text = [](const std::string& text) {
      return text.empty() ? Json() : Json(text);
    };
    Json result = Json::array();
    for (const auto& [entry, sequence, node, file] :
         std::span(rows_).last(std::min(rows_.size(), query_.max_count))) {
      const FileChange change = file.value_or(FileChange{.volume = volume_name_});
      Json row = {{"sequence", node.empty() ? Json(sequence) : Json()},
                  {"node", describe_text(node)},
                  {"time", format_wall_time(entry.time_ns)},
                  {"user", entry.user},
                  {"client", describe_text(change.client)},
                  {"volume", describe_text(change.volume)},
                  {"method", entry.method},
                  {"path", describe_text(change.path)},
                  {"target_path", describe_text(change.target_path)},
                  {"request", entry.request}};
      for (const char* key : {"client", "volume", "path", "target_path"}) {
        if (!lists_files && !prints_json) row.erase(key);
      }
      for (const char* key : {"sequence", "node", "target_path"}) {
        if (lists_files && !prints_json) row.erase(key);
      }
      result.push_back(std::move(row));
    }
    return result;
  }

  std::string volume_name_;
  FileChangeQuery query_;
  std::vector<AuditRow> rows_;
  std::vector<std::string> node_errors_;
};

const Registration<ListAuditRecords> kAudit(
    "audit list", "Show who changed the cell, or removed or renamed files",
    "cellfs audit list --volume user.ada --path /thesis");

}  // namespace
}  // namespace cellfs::cli
