// cellfs-echo-bench: the throughput of the RPC layer alone, and of a bare TLS server.
#include <sched.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/daemon.h"
#include "echo/echo_clients.h"
#include "echo/echo_protocol.h"
#include "echo/reference_server.h"
#include "runtime/socket.h"

namespace cellfs::echo {
namespace {

// Restricts the calling thread, and those that it starts, to CPUs `begin` to `end` of `cpus`.
Result<> select_cpus(cpu_set_t cpus, size_t begin, size_t end) {
  for (size_t cpu = 0, index = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (!CPU_ISSET(cpu, &cpus)) continue;
    if (index < begin || index >= end) CPU_CLR(cpu, &cpus);
    ++index;
  }
  if (sched_setaffinity(0, sizeof(cpus), &cpus) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "--server-cpus leaves no CPU for the clients");
}

// The servers run until the process exits. Both functions return the ports.
Result<std::vector<uint16_t>> start_rpc_server(const auth::CertifiedKey& certificate,
                                               size_t thread_count) {
  static rpc::Server server({.listen_address = "127.0.0.1:0",
                             .certificate = certificate,
                             .authenticator = std::make_shared<rpc::NumericAuthenticator>(),
                             .thread_count = thread_count});
  for (uint32_t id = 0; id < kMethodCount; ++id) {
    server.add_raw_handler(rpc::declare_method(id),
                           [id](rpc::Call call, auto) { call.send_reply(get_reply(id)); });
  }
  TRY(server.start());
  return std::vector{server.get_port()};
}

Result<std::vector<uint16_t>> start_reference_servers(const auth::CertifiedKey& certificate,
                                                      size_t thread_count) {
  std::vector<uint16_t> ports;
  while (ports.size() < thread_count) {
    TRY_ASSIGN(FileDescriptor listener, open_listener("127.0.0.1:0"));
    ports.push_back(get_local_port(listener.get()));
    std::thread(run_reference_server, listener.release(), certificate).detach();
  }
  return ports;
}

Result<> run_benchmark(const std::string& server, size_t server_cpu_count,
                       const ClientOptions& options) {
  TRY_ASSIGN(const auto authority, auth::create_certificate_authority("echo"));
  TRY_ASSIGN(const auto certificate, auth::issue_server_certificate(authority, kServerName));
  TRY_ASSIGN(const auto tls, rpc::create_client_tls_context(authority.certificate_pem));
  cpu_set_t cpus;
  CHECK(sched_getaffinity(0, sizeof(cpus), &cpus) == 0);

  TRY(select_cpus(cpus, 0, server_cpu_count));
  const auto start_server = server == "rpc" ? start_rpc_server : start_reference_servers;
  TRY_ASSIGN(const auto ports, start_server(certificate, server_cpu_count));
  TRY(select_cpus(cpus, server_cpu_count, CPU_SETSIZE));
  fmt::print("{{\"server\": \"{}\", \"calls_per_s\": {:.0f}}}\n", server,
             measure_call_rate(options, ports, tls));
  return {};
}

}  // namespace
}  // namespace cellfs::echo

int main(int argc, char** argv) {
  using namespace cellfs::echo;
  std::string server = "rpc";
  size_t server_cpu_count = 4;
  ClientOptions options;
  const std::map<std::string, Workload> workloads{
      {"small", Workload::kSmall}, {"read", Workload::kRead}, {"write", Workload::kWrite}};

  CLI::App parser("Measures closed-loop calls per second over TLS on loopback.");
  parser.add_option("--server", server, "The RPC layer, or a bare OpenSSL and epoll server")
      ->check(CLI::IsMember({"rpc", "reference"}));
  parser.add_option("--workload", options.workload, "A read or write call carries 1 MiB")
      ->transform(CLI::CheckedTransformer(workloads));
  parser.add_option("--server-cpus", server_cpu_count)->check(CLI::PositiveNumber);
  parser.add_option("--client-threads", options.thread_count)->check(CLI::PositiveNumber);
  parser.add_option("--connections", options.connection_count)->check(CLI::Range(1, 9500));
  parser.add_option("--depth", options.depth, "Calls in flight on each connection")
      ->check(CLI::PositiveNumber);
  parser.add_option("--seconds", options.duration_s)->check(CLI::PositiveNumber);
  parser.add_option("--busy-poll-us", options.busy_poll_us,
                    "How long clients poll before sleeping");
  CLI11_PARSE(parser, argc, argv);

  std::signal(SIGPIPE, SIG_IGN);
  cellfs::raise_descriptor_limit();
  const int status = cellfs::report_exit(run_benchmark(server, server_cpu_count, options));
  std::fflush(stdout);
  std::quick_exit(status);  // The servers' threads are still running.
}
