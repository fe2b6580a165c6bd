#include "rpc/server/audit_file.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/server_config.h"

namespace cellfs::rpc {
namespace {

Path audit_path;

Result<> append_text(std::string_view text) {
  TRY_ASSIGN(const File file, File::open(audit_path, O_WRONLY | O_CREAT | O_APPEND));
  return file.write(text);
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuditEntry, time_ns, user, method, request)

Result<Path> open_audit_file(const Config& config) {
  TRY_ASSIGN(const SupervisorConfig settings, read_supervisor_config(config.root));
  TRY(make_directories(settings.log_directory));
  audit_path = settings.log_directory / (config.node.name + "-audit.jsonl");
  TRY(append_text(""));
  return audit_path;
}

void append_audit_entry(const AuditEntry& entry) {
  if (audit_path.empty()) return;
  const std::string line =
      nlohmann::json(entry).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  if (const Result<> written = append_text(line + "\n"); !written)
    log_error("{}", written.error().message);
}

std::optional<AuditEntry> parse_audit_entry(std::string_view line) try {
  return nlohmann::json::parse(line).get<AuditEntry>();
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace cellfs::rpc
