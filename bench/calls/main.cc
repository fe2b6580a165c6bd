// cellfs-call-bench: a file server's CPU time for each kind of call, with all calls on one volume.
// Calls are pipelined, so that transport is a small part. The "empty" case measures that part.
#include <sched.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <random>

#include "auth/acl.h"
#include "base/daemon.h"
#include "base/random.h"
#include "location_client/location_client.h"
#include "proto/file.pb.h"
#include "proto/identity.pb.h"
#include "supervisor/local_cell.h"

namespace cellfs {
namespace {

constexpr size_t kServerCpuCount = 4;
constexpr size_t kClientThreadCount = 8;
constexpr size_t kConnectionCount = 4;  // For each thread.
constexpr size_t kCallsInFlight = 32;   // For each connection.
constexpr size_t kFileCount = 1000;
constexpr int kGroupCount = 200;
constexpr int kAclGroupCount = 5;
constexpr int32_t kFirstGroup = -1000;

TimePoint get_deadline() { return Clock::now() + 60s; }

struct Directory {
  size_t depth = 0;
  uint64_t inode = 1;
  std::vector<uint64_t> files;
};

struct Caller {
  std::string user;
  rpc::Credentials credentials;
  bool requests_callback = false;
};

class Benchmark {
 public:
  Benchmark(const supervisor::LocalCell& cell, Duration duration)
      : cell_(cell), duration_(duration) {}

  Task<Result<>> prepare_cell(EventLoop& loop) {
    CO_TRY_ASSIGN(const Config config, load_config(cell_.get_admin_config_path()));
    CO_TRY_ASSIGN(const auto credentials,
                  rpc::load_credentials(config.cell, cell_.get_admin_token_path()));
    client::LocationClient location(loop, credentials, config.cell.location_servers);
    CO_TRY(co_await create_callers(location, credentials));
    pb::NewVolume volume;
    volume.set_name("bench");
    CO_TRY_ASSIGN(const auto entry,
                  (co_await location.create_volumes({volume}, get_deadline())).front());
    view_.set_volume_id(entry.id());
    server_.address =
        std::ranges::find(cell_.get_nodes(), server_.name, &NodeConfig::name)->address;
    rpc::Channel channel(loop, credentials, server_, SessionId{});
    CO_TRY(co_await set_root_acl(channel));
    for (Directory& directory : directories_) CO_TRY(co_await fill_directory(channel, directory));
    co_return Result<>();
  }

  void run_cases() {
    measure_calls<pb::GetManyAttributes>("empty", callers_[0], directories_[0],
                                         [](auto&, size_t) {});
    for (const Directory& directory : directories_) {
      for (const Caller& caller : callers_) run_reads(caller, directory);
      measure_calls<pb::WriteFile>("write", callers_[0], directory,
                                   [&](auto& request, size_t index) {
                                     request.set_inode(directory.files[index]);
                                     request.set_data(data_);
                                   });
    }
  }

 private:
  // Creates the users "one", who is in one group, and "many", who is in all.
  Task<Result<>> create_callers(client::LocationClient& location,
                                const rpc::Credentials& credentials) {
    pb::CreatePrincipals::Request principals;
    pb::IssueTokens::Request tokens;
    for (const char* user : {"one", "many"}) {
      principals.add_principals()->set_name(user);
      tokens.add_users(user);
    }
    for (int index = 0; index < kGroupCount; ++index) {
      pb::NewPrincipal& group = *principals.add_principals();
      group.set_name(fmt::format("group{}", index));
      group.set_is_group(true);
      group.set_id(kFirstGroup - index);
    }
    CO_TRY(co_await location.write<pb::CreatePrincipals>(principals, get_deadline()));
    for (int index = 0; index < kGroupCount; ++index) {
      pb::ChangeGroupMembers::Request members;
      members.set_group(fmt::format("group{}", index));
      members.add_added_members("many");
      if (index == 0) members.add_added_members("one");
      CO_TRY(co_await location.write<pb::ChangeGroupMembers>(members, get_deadline()));
    }
    CO_TRY_ASSIGN(const auto reply,
                  co_await location.write<pb::IssueTokens>(tokens, get_deadline()));
    callers_ = {{"one", {credentials.tls, reply.tokens(0)}, false},
                {"many", {credentials.tls, reply.tokens(1)}, false},
                {"admin", credentials, false},  // Skips the access checks.
                {"one", {credentials.tls, reply.tokens(0)}, true}};
    co_return Result<>();
  }

  Task<Result<pb::SetAcl::Reply>> set_root_acl(rpc::Channel& channel) {
    pb::SetAcl::Request request;
    *request.mutable_header()->mutable_view() = view_;
    request.set_directory(1);
    for (int index = 0; index < kGroupCount; index += kGroupCount / kAclGroupCount) {
      pb::AclEntry& entry = *request.mutable_changes()->add_entries();
      entry.set_principal(kFirstGroup - index);
      entry.set_rights(auth::kAllRights & ~auth::kAdministerRight);
    }
    co_return co_await channel.call_until_admitted<pb::SetAcl>(request, get_deadline());
  }

  Task<Result<>> fill_directory(rpc::Channel& channel, Directory& directory) {
    pb::CreateFile::Request request;
    *request.mutable_header()->mutable_view() = view_;
    request.set_name(fmt::format("depth{}", directory.depth));
    request.set_type(pb::FILE_TYPE_DIRECTORY);
    for (size_t level = 0; level < directory.depth; ++level) {
      request.set_directory(directory.inode);
      CO_TRY_ASSIGN(const auto reply,
                    co_await channel.call_until_admitted<pb::CreateFile>(request, get_deadline()));
      directory.inode = reply.child().attributes().inode();
    }
    request.set_directory(directory.inode);
    request.set_type(pb::FILE_TYPE_REGULAR);
    request.set_data(data_);
    while (directory.files.size() < kFileCount) {
      request.set_name(std::to_string(directory.files.size()));
      CO_TRY_ASSIGN(const auto reply,
                    co_await channel.call_until_admitted<pb::CreateFile>(request, get_deadline()));
      directory.files.push_back(reply.child().attributes().inode());
    }
    co_return Result<>();
  }

  void run_reads(const Caller& caller, const Directory& directory) {
    measure_calls<pb::GetAttributes>("stat", caller, directory, [&](auto& request, size_t index) {
      request.set_inode(directory.files[index]);
    });
    measure_calls<pb::Lookup>("lookup", caller, directory, [&](auto& request, size_t index) {
      request.set_directory(directory.inode);
      request.set_name(std::to_string(index));
    });
    measure_calls<pb::ReadFile>("read", caller, directory, [&](auto& request, size_t index) {
      request.set_inode(directory.files[index]);
      request.set_length(data_.size());
    });
  }

  // fill_request(request, file_index) completes a request.
  template <typename Method>
  void measure_calls(std::string_view name, const Caller& caller, const Directory& directory,
                     auto fill_request) {
    std::atomic<uint64_t> call_count = 0;
    const Duration start_cpu_time = get_server_cpu_time();
    const TimePoint start = Clock::now();
    std::vector<std::jthread> threads;
    while (threads.size() < kClientThreadCount) {
      threads.emplace_back([&] {
        EventLoop loop;
        const auto connect = [&](size_t) {
          return run_connection<Method>(loop, caller, fill_request, call_count);
        };
        run_to_completion(loop, run_concurrently(kConnectionCount, kConnectionCount, connect));
      });
    }
    threads.clear();
    fmt::print("{:6} depth={:<2} user={:5} callback={:d} {:8.0f}/s {:6.2f} us\n", name,
               directory.depth, caller.user, caller.requests_callback,
               call_count / to_seconds(Clock::now() - start),
               1e6 * to_seconds(get_server_cpu_time() - start_cpu_time) / call_count);
  }

  template <typename Method>
  Task<> run_connection(EventLoop& loop, const Caller& caller, auto fill_request,
                        std::atomic<uint64_t>& call_count) {
    rpc::Channel channel(loop, caller.credentials, server_, SessionId{generate_random_id()});
    std::minstd_rand random(generate_random_id());
    typename Method::Request request;
    auto& header = *request.mutable_header();
    *header.mutable_view() = view_;
    header.set_requests_callback(caller.requests_callback);
    for (const TimePoint end = Clock::now() + duration_; Clock::now() < end;
         call_count += kCallsInFlight) {
      if constexpr (requires { header.sequence(); }) header.set_watermark(header.sequence());
      co_await run_concurrently(kCallsInFlight, kCallsInFlight, [&](size_t) {
        if constexpr (requires { header.sequence(); }) header.set_sequence(header.sequence() + 1);
        fill_request(request, random() % kFileCount);
        return send_request<Method>(channel, request);
      });
    }
    co_await send_request<pb::SurrenderLease>(channel, {});
  }

  template <typename Method>
  static Task<> send_request(rpc::Channel& channel, Method::Request request) {
    const auto reply = co_await channel.call_until_admitted<Method>(request, get_deadline());
    if (!reply) std::quick_exit(report_exit(std::unexpected(reply.error())));
  }

  Duration get_server_cpu_time() const {
    clockid_t clock{};
    timespec time{};
    CHECK(clock_getcpuclockid(cell_.get_server_pid(server_.name).value(), &clock) == 0 &&
          clock_gettime(clock, &time) == 0);
    return 1s * time.tv_sec + 1ns * time.tv_nsec;
  }

  const supervisor::LocalCell& cell_;
  const Duration duration_;
  const std::string data_ = std::string(4096, 'x');
  Endpoint server_{.name = "file-0"};
  pb::VolumeView view_;
  std::vector<Caller> callers_;
  std::vector<Directory> directories_{{.depth = 2}, {.depth = 10}};
};

Result<> run_benchmark(const Path& directory, Duration duration) {
  if (get_cpu_count() <= kServerCpuCount) {
    return make_error(ErrorCode::kUnsupported, "the benchmark needs more than {} CPUs",
                      kServerCpuCount);
  }
  cpu_set_t client_cpus;
  CHECK(sched_getaffinity(0, sizeof(client_cpus), &client_cpus) == 0);
  std::vector<int> server_cpus;
  for (int cpu = 0; server_cpus.size() < kServerCpuCount; ++cpu) {
    if (CPU_ISSET(cpu, &client_cpus)) server_cpus.push_back(cpu);
    CPU_CLR(cpu, &client_cpus);
  }
  TRY_ASSIGN(const auto cell,
             supervisor::LocalCell::create(directory, {.file_server_count = 1,
                                                       .location_server_count = 1,
                                                       .cpus_by_node = {{"file-0", server_cpus}},
                                                       .stops_with_creator = true}));
  TRY(cell.start_all(60s));
  CHECK(sched_setaffinity(0, sizeof(client_cpus), &client_cpus) == 0);
  EventLoop loop;
  Benchmark benchmark(cell, duration);
  TRY(run_to_completion(loop, benchmark.prepare_cell(loop)));
  benchmark.run_cases();
  return cell.stop_all();
}

}  // namespace
}  // namespace cellfs

int main(int argc, char** argv) {
  std::string directory;
  int duration_ms = 1000;
  CLI::App parser("Measures a file server's CPU time for each kind of call.");
  parser.add_option("DIRECTORY", directory, "An empty directory for the cell")->required();
  parser.add_option("--milliseconds", duration_ms, "The duration of each case")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(parser, argc, argv);
  std::signal(SIGPIPE, SIG_IGN);
  return cellfs::report_exit(
      cellfs::run_benchmark(directory, std::chrono::milliseconds(duration_ms)));
}
