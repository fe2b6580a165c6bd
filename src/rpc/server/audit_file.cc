#include "rpc/server/audit_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <future>
#include <nlohmann/json.hpp>

#include "base/detached_worker.h"
#include "base/limits.h"
#include "base/server_config.h"

namespace cellfs::rpc {
namespace {

constexpr Duration kOpenTimeout = 2s;

Path audit_path;

// Space beyond the end of the file, for the calls with which an operator frees a full disk.
constexpr off_t kReserveBytes = 256 * kKiB;

Result<> append_text(std::string text) {
  TRY_ASSIGN(const File file, File::open(audit_path, O_RDWR | O_CREAT | O_APPEND));
  TRY_ASSIGN(const off_t size, file.get_size());
  char last_byte = '\n';
  if (size > 0 && pread(file.get_descriptor(), &last_byte, 1, size - 1) == 1 && last_byte != '\n')
    text.insert(0, "\n");  // A full disk has cut the last entry short.
  std::ignore = fallocate(file.get_descriptor(), FALLOC_FL_KEEP_SIZE, size, kReserveBytes);
  return file.write(text);
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuditEntry, time_ns, user, method, request)

Result<Path> open_audit_file(const Config& config) {
  TRY_ASSIGN(const SupervisorConfig settings, read_supervisor_config(config.root));
  audit_path = settings.log_directory / (config.node.name + "-audit.jsonl");
  std::packaged_task<Result<>()> create_file([directory = settings.log_directory]() -> Result<> {
    TRY(make_directories(directory));
    return append_text("");
  });
  std::future<Result<>> created = create_file.get_future();
  DetachedWorker worker("audit-open");
  worker.post(std::move(create_file));
  // A stuck log disk must not prevent a restart.
  if (created.wait_for(kOpenTimeout) == std::future_status::ready) TRY(created.get());
  return audit_path;
}

Result<> append_audit_entry(const AuditEntry& entry) {
  if (audit_path.empty()) return {};
  const std::string line =
      nlohmann::json(entry).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  const Result<> written = append_text(line + "\n");
  if (!written) return add_context(written.error(), "cannot record the call in the audit log");
  return {};
}

std::optional<AuditEntry> parse_audit_entry(std::string_view line) try {
  return nlohmann::json::parse(line).get<AuditEntry>();
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace cellfs::rpc
