// File operations through the client library that add their results to the history.
#pragma once

#include <functional>

#include "client/client.h"
#include "load/check/fault_injector.h"
#include "load/run_plan.h"

namespace cellfs::load {

inline bool is_damage_error(ErrorCode code) {
  return code == ErrorCode::kIo || code == ErrorCode::kCorrupt;
}

// Where the results of one thread go.
struct Recorder {
  const RunPlan& plan;
  pb::RunReport& report;  // Gets the violations that are evident without the history.
  std::function<void(const Record&)> add_record;
  FaultInjector fault_injector{std::nullopt};

  // Lists the error in the result, for comparison with the injected faults.
  void add_disk_error(std::string kind, std::string message, int64_t begin_ns) const;
};

// A name that a client created during the run. Only its own worker uses it, and never twice.
struct CreatedName {
  uint32_t volume = 0;
  InodeId directory{};
  std::string name;
  InodeId inode{};
  int32_t owner = 0;
  bool is_removal_started = false;
  bool is_removed = false;
};

// One client's access to one view of one volume. It and the arguments must outlive its operations.
struct RecordedAccess {
  Recorder& recorder;
  client::Client& client;
  client::View view;
  client::CallOptions options;
  // Has `volume`, `client` and `is_final`; for a restored dump also `release` and `begin_ns`.
  Record prototype;
  uint64_t data_bytes = 0;  // Read or written so far.

  Task<Result<>> stat_file(InodeId inode);
  // A name that never changes. `expected_inode` is empty if it must be missing.
  Task<Result<>> lookup_initial_name(InodeId directory, std::string name,
                                     std::optional<InodeId> expected_inode);
  Task<Result<>> lookup_created_name(const CreatedName& entry);
  Task<Result<>> list_directory(InodeId directory);
  // Transfers above kMaxIoBytes are several calls, each atomic.
  Task<Result<>> read_file(InodeId inode, uint64_t offset, uint64_t length);
  // Without `offset`, appends.
  Task<Result<>> write_file(InodeId inode, std::optional<uint64_t> offset, uint64_t length,
                            uint64_t content_seed);
  Task<Result<>> set_access_time(InodeId inode, int64_t time_ns);
  Task<Result<>> create_file(CreatedName& entry);
  Task<Result<>> remove_file(CreatedName& entry);
  Task<Result<>> rename_file(CreatedName& source, CreatedName& target);

 private:
  Record begin_record(RecordKind kind, InodeId inode, uint64_t value = 0) const;
  void finish_record(Record& record, uint64_t release = 0);
  void finish_read(Record& record, const client::Status& status);
  void finish_mutation(Record& record, const pb::FileStatus& status);
  std::unexpected<Error> finish_failure(Record& record, Error error);
  void check_ownership(const Record& record, const pb::Attributes& attributes, bool is_directory,
                       int32_t expected_owner = kInitialOwner);
  void report_violation(Violation kind, const Record& record, std::string_view reason);
};

}  // namespace cellfs::load
