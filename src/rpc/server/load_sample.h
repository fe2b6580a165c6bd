#pragma once

#include <array>
#include <string>
#include <unordered_map>

#include "base/clock.h"
#include "base/ids.h"
#include "proto/control.pb.h"
#include "proto/rpc.pb.h"
#include "sched/resource.h"

namespace cellfs::rpc {

struct Usage {
  Usage& operator+=(const Usage& other);

  uint64_t call_count = 0;
  uint64_t byte_count = 0;
  Duration cost{0};
  std::array<uint64_t, pb::RefusalReason_ARRAYSIZE> refusal_counts{};
  std::array<uint64_t, sched::kResourceLabels.size()> delay_counts{};
};

// What `cellfs top` measures. It is recorded only while an operator asks, so it is otherwise free.
struct LoadSample {
  struct Client {
    std::string user;
    std::string address;
    Usage usage;
  };

  // Connections that are not yet authenticated share one row.
  Usage& get_handshake_usage();
  // Adds the sample of another thread.
  void merge_sample(LoadSample other);
  pb::LoadReport build_report(size_t max_row_count) const;

  std::unordered_map<uint64_t, Client> clients;  // By connection ID.
  std::unordered_map<VolumeId, Usage> volumes;
};

}  // namespace cellfs::rpc
