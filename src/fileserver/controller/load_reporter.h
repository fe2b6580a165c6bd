#pragma once

#include <vector>

#include "fileserver/controller/controller_host.h"
#include "fileserver/controller/latency_probes.h"
#include "fileserver/controller/location_link.h"
#include "proto/placement.pb.h"

namespace cellfs::fileserver {

// Tells the location members and the operator whether this server is saturated, and by which
// volumes. The planner also learns the state of its disks. Used only on the manager's loop.
class LoadReporter {
 public:
  LoadReporter(Context& context, const LocationLink& link, ControllerHost& controllers)
      : context_(context), link_(link), controllers_(controllers) {}

  // `server` serves the file calls, and has started. Never returns.
  Task<> send_reports(const rpc::Server& server);
  // Adds a problem while the saturation lasts.
  void collect_status(pb::ServerStatus& status) const;

 private:
  struct VolumeLoad {
    const LocalVolume* local = nullptr;
    bool is_release = false;
    uint64_t load = 0;
  };

  void update_loads(Duration interval);
  pb::ReportLoad::Request make_report(bool is_saturated) const;

  Context& context_;
  const LocationLink& link_;
  ControllerHost& controllers_;
  LatencyProbes probes_{context_};
  uint64_t total_load_ = 0;
  std::vector<VolumeLoad> loads_;  // Of the last interval, in descending order.
  double saturated_fraction_ = 0;  // A moving mean.
};

}  // namespace cellfs::fileserver
