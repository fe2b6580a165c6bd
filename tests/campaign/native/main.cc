// cellfs-rpc-bridge CONFIG_FILE TOKEN_FILE NODE ADDRESS
//
// Lets a script make single RPC attempts on one connection. It reads lines "METHOD TIMEOUT_MS JSON"
// and answers each with "0 JSON" or "ERROR_CODE {}".
#include <google/protobuf/util/json_util.h>

#include <iostream>
#include <map>

#include "base/daemon.h"
#include "base/random.h"
#include "proto/control.pb.h"
#include "proto/file.pb.h"
#include "proto/location.pb.h"
#include "proto/maintenance.pb.h"
#include "rpc/client/channel.h"

namespace cellfs {
namespace {

namespace json = google::protobuf::util;

template <typename Method>
Task<Result<std::string>> call_method(rpc::Channel& channel, std::string text, Duration timeout) {
  typename Method::Request request;
  CHECK(json::JsonStringToMessage(text, &request).ok());
  CO_TRY_ASSIGN(const auto reply, co_await channel.call<Method>(request, Clock::now() + timeout));
  std::string reply_text;
  json::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  CHECK(json::MessageToJsonString(reply, &reply_text, options).ok());
  co_return reply_text;
}

template <typename... Methods>
auto make_method_table() {
  return std::map{std::pair(Methods::descriptor()->name(), &call_method<Methods>)...};
}

Result<> forward_calls(const Path& config_file, const Path& token_file, const Endpoint& server) {
  const auto methods = make_method_table<pb::AcquireClaim, pb::RenewClaim, pb::ReleaseClaim,
                                         pb::RepairVolume, pb::CloneVolumes, pb::GetServerStatus,
                                         pb::SetAttributes, pb::AllocateIds>();
  TRY_ASSIGN(const Config config, load_config(config_file));
  TRY_ASSIGN(const auto credentials, rpc::load_credentials(config.cell, token_file));
  EventLoop loop;
  rpc::Channel channel(loop, credentials, server, SessionId{generate_random_id()});
  std::string method;
  std::string request;
  for (int timeout_ms = 0; std::getline(std::cin >> method >> timeout_ms, request);) {
    const auto reply =
        run_to_completion(loop, methods.at(method)(channel, request, timeout_ms * 1ms));
    std::cout << (reply ? 0 : std::to_underlying(reply.error().code)) << ' ' << reply.value_or("{}")
              << '\n'
              << std::flush;
  }
  return {};
}

}  // namespace
}  // namespace cellfs

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  return cellfs::report_exit(cellfs::forward_calls(argv[1], argv[2], {argv[3], argv[4]}));
}
