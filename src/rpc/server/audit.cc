#include "rpc/server/audit.h"

#include <google/protobuf/text_format.h>

#include "base/clock.h"
#include "base/limits.h"
#include "base/log.h"
#include "rpc/server/audit_file.h"

namespace cellfs::rpc {
namespace {

using google::protobuf::TextFormat;

constexpr size_t kMaxLoggedRequestBytes = kKiB;

class RedactingPrinter : public TextFormat::FastFieldValuePrinter {
  void PrintBytes(const std::string& value, TextFormat::BaseTextGenerator* output) const override {
    output->PrintString(fmt::format("({} bytes)", value.size()));
  }
};

}  // namespace

Result<> log_audited_call(std::string_view caller_name, const google::protobuf::Message& request) {
  TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  printer.SetDefaultFieldValuePrinter(new RedactingPrinter);  // Takes ownership.
  std::string text;
  printer.PrintToString(request, &text);
  const AuditEntry entry{get_wall_time_ns(), std::string(caller_name),
                         request.GetDescriptor()->containing_type()->name(),
                         text.substr(0, kMaxLoggedRequestBytes)};
  log_info("audit: {} called {}: {}", entry.user, entry.method, entry.request);
  return append_audit_entry(entry);
}

}  // namespace cellfs::rpc
