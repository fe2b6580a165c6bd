// `cellfs audit list`: the location database's audit log, merged with every node's audit file.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/output.h"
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
  std::string node;       // Only in a node's file.
};

class ListAuditRecords : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("--count", max_count_, "How many of the latest records; default 100");
    arguments.add_optional("--user", user_, "Only this user's changes");
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY(co_await read_database_records(context));
    CO_TRY_ASSIGN(const auto listing, co_await context.location.list_servers(
                                          client::Consistency::kAnyMember, context.get_deadline()));
    std::vector<Task<>> tasks;
    for (const pb::ServerEntry& server : listing.servers()) {
      if (!maintenance::is_retired(server)) tasks.push_back(read_node_records(context, server));
    }
    co_await wait_for_all(std::move(tasks));
    print_result(describe_latest_rows(), context.options.prints_json);
    if (node_errors_.empty()) co_return {};
    co_return make_error(ErrorCode::kOutcomeUnknown, "the records of some nodes are missing: {}",
                         fmt::join(node_errors_, "; "));
  }

  Task<Result<>> read_database_records(Context& context) {
    pb::ListAuditRecords::Request request;
    request.set_requires_linearizable(true);
    while (rows_.size() < max_count_) {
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

  void add_row(AuditRow row) {
    if (user_.empty() || row.entry.user == user_) rows_.push_back(std::move(row));
  }

  Json describe_latest_rows() {
    std::ranges::sort(
        rows_, {}, [](const AuditRow& row) { return std::pair(row.entry.time_ns, row.sequence); });
    Json result = Json::array();
    for (const auto& [entry, sequence, node] :
         std::span(rows_).last(std::min(rows_.size(), max_count_))) {
      result.push_back({{"sequence", node.empty() ? Json(sequence) : Json()},
                        {"node", node.empty() ? Json() : Json(node)},
                        {"time", format_wall_time(entry.time_ns)},
                        {"user", entry.user},
                        {"method", entry.method},
                        {"request", entry.request}});
    }
    return result;
  }

  uint64_t max_count_ = 100;
  std::string user_;
  std::vector<AuditRow> rows_;
  std::vector<std::string> node_errors_;
};

const Registration<ListAuditRecords> kAudit("audit list", "Show the log of administrative changes",
                                            "cellfs audit list --user admin");

}  // namespace
}  // namespace cellfs::cli
