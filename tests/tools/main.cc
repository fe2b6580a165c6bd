// cellfs-call-methods CONFIG TOKEN_FILE NODE ADDRESS METHOD_ID...
//
// Prints the error code of a call to each method. No method can parse the request, so a call that
// passes the role check gets kInvalidArgument and has no effect.
//
// METHOD_ID:FILE sends the serialized request in FILE instead, once, and replaces it with the
// reply.
#include <google/protobuf/empty.pb.h>
#include <google/protobuf/unknown_field_set.h>

#include "base/daemon.h"
#include "rpc/client/channel.h"

namespace cellfs {
namespace {

Task<ErrorCode> call_method(rpc::Channel& channel, uint32_t method_id) {
  google::protobuf::Empty request;
  request.GetReflection()->MutableUnknownFields(&request)->AddVarint(0, 0);  // An invalid tag.
  pb::MethodDeclaration method;
  method.set_id(method_id);
  while (true) {
    const Completion<Error> completion;
    channel.start_call(method, request, Clock::now() + 60s,
                       [completion](const Result<std::string_view>& reply) {
                         completion.set_value(reply ? Error{.code = ErrorCode{}} : reply.error());
                       });
    const Error error = co_await completion;
    if (error.code != ErrorCode::kBusy) co_return error.code;
    co_await channel.get_loop().sleep_for(error.retry_delay);
  }
}

Task<Result<>> send_request_file(rpc::Channel& channel, uint32_t method_id, Path path) {
  google::protobuf::Empty request;  // Keeps the fields as unknown ones.
  CO_TRY_ASSIGN(const std::string bytes, read_file(path));
  CHECK(request.ParseFromString(bytes));
  pb::MethodDeclaration method;
  method.set_id(method_id);
  const Completion<Result<std::string>> completion;
  channel.start_call(method, request, Clock::now() + 60s,
                     [completion](const Result<std::string_view>& reply) {
                       completion.set_value(Result<std::string>(reply));
                     });
  const Result<std::string> reply = co_await completion;
  if (reply) co_return write_file_atomically(path, *reply);
  co_return add_context(reply.error(), reply.error().code == ErrorCode::kBusy ? "busy" : "failed");
}

Result<> call_methods(const std::vector<std::string>& arguments) {
  TRY_ASSIGN(const Config config, load_config(arguments.at(0)));
  TRY_ASSIGN(const auto credentials, rpc::load_credentials(config.cell, arguments.at(1)));
  EventLoop loop;
  rpc::Channel channel(loop, credentials, {arguments.at(2), arguments.at(3)}, SessionId{0});
  for (const std::string& method_id : std::span(arguments).subspan(4)) {
    if (const size_t colon = method_id.find(':'); colon != std::string::npos) {
      return run_to_completion(
          loop, send_request_file(channel, std::stoul(method_id), method_id.substr(colon + 1)));
    }
    const ErrorCode code = run_to_completion(loop, call_method(channel, std::stoul(method_id)));
    fmt::print("{}\n", std::to_underlying(code));
  }
  return {};
}

}  // namespace
}  // namespace cellfs

int main(int argc, char** argv) {
  return cellfs::report_exit(cellfs::call_methods({argv + 1, argv + argc}));
}
