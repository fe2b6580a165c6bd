#include "rpc/server/audit_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <future>
#include <nlohmann/json.hpp>

#include "base/detached_worker.h"
#include "base/io_process.h"
#include "base/limits.h"
#include "base/server_config.h"

namespace cellfs::rpc {
namespace {

constexpr Duration kOpenTimeout = 2s;

Path audit_path;

// Space beyond the end of the file, for the calls with which an operator frees a full disk.
constexpr off_t kReserveBytes = 256 * kKiB;

// `request` is a path, a NUL and the text. Without a text, it also creates the directory.
Result<> execute_append(std::string_view request) {
  const size_t path_size = request.find('\0');
  const Path path = request.substr(0, path_size);
  std::string text(request.substr(path_size + 1));
  if (text.empty()) TRY(make_directories(path.parent_path()));
  TRY_ASSIGN(const File file, File::open(path, O_RDWR | O_CREAT | O_APPEND));
  TRY_ASSIGN(const off_t size, file.get_size());
  char last_byte = '\n';
  if (size > 0 && pread(file.get_descriptor(), &last_byte, 1, size - 1) == 1 && last_byte != '\n')
    text.insert(0, "\n");  // A full disk has cut the last entry short.
  std::ignore = fallocate(file.get_descriptor(), FALLOC_FL_KEEP_SIZE, size, kReserveBytes);
  return file.write(text);
}

IoProcess& get_audit_process() {
  static auto& process = *new IoProcess(execute_append);
  return process;
}

Result<> append_text(const std::string& text) {
  return get_audit_process().execute(audit_path.string() + '\0' + text);
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuditEntry, time_ns, user, method, request)

void start_audit_process() { get_audit_process().start("cellfs-audit"); }

Result<Path> open_audit_file(const Config& config) {
  TRY_ASSIGN(const SupervisorConfig settings, read_supervisor_config(config.root));
  audit_path = settings.log_directory / (config.node.name + "-audit.jsonl");
  std::packaged_task<Result<>()> create_file([] { return append_text(""); });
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
