#include "rpc/server/audit.h"

#include <google/protobuf/text_format.h>

#include "base/clock.h"
#include "base/detached_worker.h"
#include "base/limits.h"
#include "base/log.h"
#include "rpc/refusal.h"
#include "rpc/server/audit_file.h"
#include "rpc/server/server_connection.h"

namespace cellfs::rpc {
namespace {

using google::protobuf::TextFormat;

constexpr size_t kMaxLoggedRequestBytes = kKiB;
// From this delay on, audited calls are refused at once.
constexpr Duration kMaxWriterDelay = 10s;

class RedactingPrinter : public TextFormat::FastFieldValuePrinter {
  void PrintBytes(const std::string& value, TextFormat::BaseTextGenerator* output) const override {
    output->PrintString(fmt::format("({} bytes)", value.size()));
  }
};

AuditEntry make_audit_entry(std::string_view caller_name,
                            const google::protobuf::Message& request) {
  TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  printer.SetDefaultFieldValuePrinter(new RedactingPrinter);  // Takes ownership.
  std::string text;
  printer.PrintToString(request, &text);
  return {get_wall_time_ns(), std::string(caller_name),
          request.GetDescriptor()->containing_type()->name(),
          text.substr(0, kMaxLoggedRequestBytes)};
}

}  // namespace

void execute_after_audit(Call call, const google::protobuf::Message& request,
                         std::move_only_function<void(Call)> execute) {
  static auto& writer = *new DetachedWorker("audit");  // Calls may arrive during exit.
  if (const Duration delay = writer.get_delay(); delay >= kMaxWriterDelay) {
    return call.send_error(
        make_error(ErrorCode::kIo, "a write to the audit log has been blocked for {} s", delay / 1s)
            .error());
  }
  AuditEntry entry = make_audit_entry(call.get_identity().name, request);
  log_info("audit: {} called {}: {}", entry.user, entry.method, entry.request);
  writer.post([call = std::move(call), entry = std::move(entry),
               execute = std::move(execute)]() mutable {
    if (const Result<> written = append_audit_entry(entry); !written)
      return call.send_error(written.error());
    const auto connection = std::static_pointer_cast<ServerConnection>(call.get_peer());
    connection->get_shard().post([call = std::move(call), execute = std::move(execute)]() mutable {
      const Result<> is_timely = check_call_deadline(call.get_deadline(), Clock::now());
      is_timely ? execute(std::move(call)) : call.send_error(is_timely.error());
    });
  });
}

}  // namespace cellfs::rpc
