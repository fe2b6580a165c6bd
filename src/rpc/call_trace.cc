#include "rpc/call_trace.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <span>

#include "base/file.h"
#include "base/log.h"

namespace cellfs::rpc {
namespace {

constexpr size_t kBufferedTraceCount = 128;

std::string& get_trace_name() {
  static std::string name = program_invocation_short_name;
  return name;
}

const char* get_trace_directory() {
  static const char* const directory = secure_getenv("CELLFS_CALL_TRACE_DIRECTORY");
  return directory;
}

Result<File> open_trace_file() {
  Result<File> file =
      File::open(Path(get_trace_directory()) / fmt::format("{}.{}", get_trace_name(), gettid()),
                 O_WRONLY | O_CREAT | O_TRUNC);
  if (!file) log_warning("cannot trace calls: {}", file.error().message);
  return file;
}

}  // namespace

void set_call_trace_name(std::string name) { get_trace_name() = std::move(name); }

std::unique_ptr<ConnectionTrace> ConnectionTrace::create(std::string_view channel_binding) {
  if (get_trace_directory() == nullptr) return nullptr;
  auto trace = std::make_unique<ConnectionTrace>();
  trace->key_prefix_ = std::hash<std::string_view>()(channel_binding) << 32;
  return trace;
}

// A thread's last records are lost when it ends.
void ConnectionTrace::write_trace(const CallTrace& trace) {
  thread_local const Result<File> file = open_trace_file();
  thread_local std::vector<CallTrace> traces;
  traces.push_back(trace);
  if (traces.size() < kBufferedTraceCount) return;
  if (file)
    std::ignore = write(file->get_descriptor(), traces.data(), std::span(traces).size_bytes());
  traces.clear();
}

void ConnectionTrace::record_send(const FrameQueue& output) {
  const TimePoint now = Clock::now();
  std::erase_if(unsent_traces_, [&](CallTrace& trace) {
    if (trace.times[std::to_underlying(CallStage::kFirstSend)] == TimePoint())
      trace.set_time(CallStage::kFirstSend, now);
    if (output.has_payload(static_cast<uint32_t>(trace.key))) return false;
    trace.set_time(CallStage::kLastSend, now);
    write_trace(trace);
    return true;
  });
}

}  // namespace cellfs::rpc
