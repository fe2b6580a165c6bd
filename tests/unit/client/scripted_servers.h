// A Client whose calls the test answers itself, in any order. Nothing reaches a socket.
#pragma once

#include <list>

#include "auth/acl.h"
#include "client/client.h"
#include "support/testing.h"

namespace cellfs::client {

inline constexpr View kReadWrite{VolumeId{9}};
inline constexpr View kReadOnly{VolumeId{9}, pb::VIEW_KIND_RELEASE};
inline constexpr InodeId kFile{2};

template <typename T>
using Pending = std::shared_ptr<std::optional<T>>;

template <typename Method>
struct ScriptedCall {
  void send_reply() { on_reply(reply.SerializeAsString()); }
  void send_error(ErrorCode code, std::string detail = "") {
    on_reply(std::unexpected(Error{.code = code, .detail = std::move(detail)}));
  }

  std::string server;
  Method::Request request;
  Method::Reply reply;
  rpc::Channel::ReplyCallback on_reply;
};

class ScriptedServersTest : public testing::Test {
 protected:
  ScriptedServersTest() {
    pb::LookupVolume::Reply reply;
    pb::VolumeEntry& entry = *reply.mutable_volume();
    entry.set_id(std::to_underlying(kReadWrite.volume));
    entry.set_incarnation(1);
    entry.set_server("file-0");
    entry.add_replicas()->set_server("file-1");
    entry.add_replicas()->set_server("file-2");
    locations_->add_location(reply);
    lease_.set_callback_epoch(1);
    lease_.set_lease_ms(3'600'000);
  }

  void create_client(ClientOptions options = {}) {
    options.call_interceptor = [this](rpc::Channel& channel, const pb::MethodDeclaration& method,
                                      const rpc::Message& request, TimePoint deadline,
                                      auto on_reply) {
      last_deadline_ = deadline;
      attempts_.push_back({channel.get_endpoint().name, method.id(), request.SerializeAsString(),
                           std::move(on_reply)});
    };
    client_.emplace(loop_, credentials_, locations_, std::move(options));
  }

  template <typename T>
  static Pending<T> start_operation(Task<T> task) {
    auto pending = std::make_shared<std::optional<T>>();
    spawn_task(std::move(task), [pending](T result) { *pending = std::move(result); });
    return pending;
  }

  template <typename T>
  T wait_for_result(const Pending<T>& pending) {
    wait_until([&] { return pending->has_value(); });
    return **pending;
  }

  // The oldest unanswered call of `Method`, with a reply that has lease_.
  template <typename Method>
  ScriptedCall<Method> receive_call() {
    auto attempt = attempts_.end();
    wait_until([&] {
      attempt =
          std::ranges::find(attempts_, rpc::get_declaration<Method>().id(), &Attempt::method_id);
      return attempt != attempts_.end();
    });
    ScriptedCall<Method> call{.server = attempt->server, .on_reply = std::move(attempt->on_reply)};
    CHECK(call.request.ParseFromString(attempt->request));
    attempts_.erase(attempt);
    if constexpr (requires { call.reply.lease(); }) {
      *call.reply.mutable_lease() = lease_;
    } else {
      *call.reply.mutable_header()->mutable_lease() = lease_;
    }
    return call;
  }

  template <typename Method>
  static void send_status(ScriptedCall<Method> call, uint64_t version) {
    pb::FileStatus& status = *call.reply.mutable_status();
    status.set_has_callback(call.request.header().requests_callback());
    status.set_rights(auth::kAllRights);
    status.mutable_attributes()->set_inode(call.request.inode());
    status.mutable_attributes()->set_version(version);
    call.send_reply();
  }

  // Expects a cache miss, and answers it with `version`.
  Status fetch_status(View view, InodeId inode, uint64_t version) {
    const auto status = start_operation(client_->get_status(view, inode));
    send_status(receive_call<pb::GetAttributes>(), version);
    return get_value(wait_for_result(status));
  }

  Pending<Result<pb::WriteFile::Reply>> start_write(CallOptions options = {}) {
    pb::WriteFile::Request request;
    request.set_inode(std::to_underlying(kFile));
    return start_operation(client_->mutate<pb::WriteFile>(kReadWrite, request, options));
  }

  void wait_until(const std::function<bool()>& condition) {
    const TimePoint deadline = Clock::now() + 30s;
    while (!condition()) {
      CHECK(Clock::now() < deadline);
      run_to_completion(loop_, loop_.sleep_for(200us));
    }
  }

  struct Attempt {
    std::string server;
    uint32_t method_id;
    std::string request;
    rpc::Channel::ReplyCallback on_reply;
  };

  EventLoop loop_;
  std::shared_ptr<LocationCache> locations_ =
      std::make_shared<LocationCache>(loop_, rpc::Credentials{}, std::vector<Endpoint>{});
  rpc::Credentials credentials_;
  pb::LeaseState lease_;
  std::list<Attempt> attempts_;
  TimePoint last_deadline_;
  std::optional<Client> client_;
};

}  // namespace cellfs::client
