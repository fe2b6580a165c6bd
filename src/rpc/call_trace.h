// The times at which calls pass each stage, for bench/trace_calls.py. A process records them only
// if CELLFS_CALL_TRACE_DIRECTORY is set. Otherwise none of these objects exists.
#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "rpc/frame_queue.h"

namespace cellfs::rpc {

// In the order in which a call passes them. It may skip some.
enum class CallStage {
  kSubmit,
  kSend,
  kServerReceive,  // The kernel has the last byte of the request.
  kPoll,
  kExecute,
  kDiskPermit,
  kDurable,
  kCommitFinish,
  kAnswer,
  kFirstSend,
  kLastSend,
  kClientReceive,  // The kernel has the last byte of the answer.
  kComplete,
  kCount,
};

// A record of a trace file. The client and the server each write one for a call.
struct CallTrace {
  void set_time(CallStage stage, TimePoint time) { times[std::to_underlying(stage)] = time; }

  uint64_t key = 0;  // The same at both ends. The low 32 bits are the call ID.
  int64_t method_id = 0;
  int64_t is_refused = 0;
  std::array<TimePoint, std::to_underlying(CallStage::kCount)> times{};
};

// The start of the names of this process's trace files. Must precede its first connection.
void set_call_trace_name(std::string name);

// Used on its connection's thread.
class ConnectionTrace {
 public:
  // Returns null unless the process records calls.
  static std::unique_ptr<ConnectionTrace> create(std::string_view channel_binding);

  CallTrace begin_trace(uint32_t call_id) const { return {.key = key_prefix_ | call_id}; }
  static void write_trace(const CallTrace& trace);
  void write_after_send(const CallTrace& trace) { unsent_traces_.push_back(trace); }
  // Call it before each send, with the frames that remain unsent.
  void record_send(const FrameQueue& output);

 private:
  uint64_t key_prefix_ = 0;
  std::vector<CallTrace> unsent_traces_;
};

}  // namespace cellfs::rpc
