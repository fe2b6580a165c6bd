// A worker process: one event loop with clients of one group, so that no group delays another.
#pragma once

#include "base/file.h"

namespace cellfs::load {

// The files in a worker's directory, in the order in which they are written.
inline constexpr char kWorkerTaskFile[] = "task";       // A pb::WorkerTask.
inline constexpr char kWorkerReadyFile[] = "ready";     // Empty.
inline constexpr char kWorkerStartFile[] = "../start";  // Nanoseconds on Clock, in decimal.
inline constexpr char kWorkerReportFile[] = "report";

[[nodiscard]] Result<> run_worker(const Path& worker_directory);

}  // namespace cellfs::load
