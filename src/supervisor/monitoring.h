// What a node tells monitoring systems. The supervisor answers for its server, so a frozen or dead
// server is reported instead of timing out.
#pragma once

#include "proto/control.pb.h"
#include "supervisor/http_server.h"

namespace cellfs::supervisor {

// Answers /metrics, /ready and /health.
HttpReply answer_monitoring_request(std::string_view path, const pb::ServerStatus& node);

}  // namespace cellfs::supervisor
