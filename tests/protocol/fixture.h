// Clients that send raw file calls, and so can break the rules that the client library follows.
#pragma once

#include <google/protobuf/text_format.h>

#include <deque>

#include "proto/file.pb.h"
#include "rpc/client/channel.h"
#include "supervisor/local_cell.h"
#include "support/testing.h"

namespace cellfs {

inline constexpr uint64_t kRoot = 1;

EventLoop& get_test_loop();
void run_loop_for(Duration duration);
void wait_until(const std::function<bool()>& condition);

// One cell serves all tests. It has two file servers and the users owner, member and outsider.
const supervisor::LocalCell& get_cell();
// Runs the cellfs command as the administrator, and throws if it fails.
void run_cellfs(std::vector<std::string> arguments);
std::string issue_token(const std::string& user);

template <typename Method>
class PendingCall {
 public:
  using Reply = Result<typename Method::Reply>;

  bool is_answered() const { return reply->has_value(); }
  Reply wait_for_reply() const {
    wait_until([&] { return is_answered(); });
    return **reply;
  }

  std::shared_ptr<std::optional<Reply>> reply = std::make_shared<std::optional<Reply>>();
};

// Requests are written in protobuf's text format. The view and the sequence have defaults.
class RawClient {
 public:
  RawClient(std::string token, pb::VolumeView default_view);

  void connect_to(const std::string& server);

  template <typename Method, typename... Args>
  PendingCall<Method> start_call(fmt::format_string<Args...> format, Args&&... args) {
    typename Method::Request request;
    if constexpr (requires { request.header(); }) {
      *request.mutable_header()->mutable_view() = view;
      request.mutable_header()->set_requests_callback(is_mount);
      request.mutable_header()->set_tracks_names(is_mount);
      request.mutable_header()->set_reports_open_files(is_mount);
    } else if constexpr (requires { request.view(); }) {
      *request.mutable_view() = view;
    }
    if constexpr (requires { request.header().sequence(); })
      request.mutable_header()->set_sequence(++sequence);
    CHECK(google::protobuf::TextFormat::MergeFromString(
        fmt::format(format, std::forward<Args>(args)...), &request));
    PendingCall<Method> pending;
    spawn_task(send_request<Method>(std::move(request)),
               [pending](auto reply) { *pending.reply = std::move(reply); });
    return pending;
  }

  // Throws if the call fails.
  template <typename Method, typename... Args>
  Method::Reply call(fmt::format_string<Args...> format, Args&&... args) {
    return get_value(start_call<Method>(format, std::forward<Args>(args)...).wait_for_reply());
  }

  template <typename Method, typename... Args>
  std::optional<ErrorCode> get_error(fmt::format_string<Args...> format, Args&&... args) {
    return get_error_code(start_call<Method>(format, std::forward<Args>(args)...).wait_for_reply());
  }

  uint64_t create_file(uint64_t directory, std::string_view name, uint32_t mode = 0644);
  uint64_t create_directory(uint64_t directory, std::string_view name);
  // Throws on any error but kAccessDenied.
  bool can_read(uint64_t file);

  pb::Invalidation wait_for_invalidation();
  void confirm_invalidations();
  pb::QueryOpenFiles::Request wait_for_query();
  pb::RecallLease::Request wait_for_recall();  // The next one.

  pb::VolumeView view;
  bool is_mount = false;
  uint64_t sequence = 0;

 private:
  template <typename Method>
  Task<Result<typename Method::Reply>> send_request(Method::Request request) {
    co_return co_await channel_->call_until_admitted<Method>(request, Clock::now() + 60s);
  }

  std::string token_;
  SessionId session_;
  std::deque<pb::Invalidation> invalidations_;
  std::optional<pb::QueryOpenFiles::Request> query_;
  std::optional<pb::RecallLease::Request> recall_;
  std::unique_ptr<rpc::Channel> channel_;
};

// Each test has a new volume on file-0, which belongs to `owner_`.
class ProtocolTest : public ::testing::Test {
 protected:
  void set_rights(const std::string& path, const std::string& principal, const std::string& rights);
  // Both reconnect the clients.
  void crash_server();
  void move_volume();
  void connect_clients(const std::string& server);
  pb::VolumeView take_snapshot();

  const std::string volume_name_ = make_volume_name();
  const pb::VolumeView view_ = create_volume();
  RawClient owner_{issue_token("owner"), view_};
  RawClient owner_elsewhere_{issue_token("owner"), view_};
  RawClient member_{issue_token("member"), view_};
  RawClient outsider_{issue_token("outsider"), view_};

 private:
  static std::string make_volume_name();
  pb::VolumeView create_volume() const;
};

}  // namespace cellfs
