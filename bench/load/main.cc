#include <CLI/CLI.hpp>
#include <csignal>

#include "base/daemon.h"
#include "base/openssl_setup.h"
#include "base/version.h"
#include "load/clients/worker.h"
#include "load/commands.h"
#include "load/testbed/network.h"

namespace cellfs::load {
namespace {

constexpr int kUsageExitStatus = 2;

constexpr char kExamples[] = R"(Examples:
  cellfs-load run bench/workloads/demo.toml --directory /tmp/load --output result.json
  cellfs-load capacity bench/workloads/peer_mix.toml --directory /tmp/load --output result.json
  cellfs-load run bench/workloads/campus_cell.toml --directory /tmp/load --config admin.toml \
      --token-key-file token.key --run-name trial1 --shard-index 0 --shard-count 30

Exit status: 0 if the run was valid and had no violation, 1 if not, 2 for wrong usage.)";

// Returns the --config option.
CLI::Option* add_cell_options(CLI::App& command, RunOptions& options) {
  command.add_option("FILE", options.workload_file, "The workload file")->required();
  command.add_option("--directory", options.directory, "For the local cell, histories and logs")
      ->required();
  command.add_option("--mounts", options.mount_count, "Real mounts to add as ordinary users")
      ->check(CLI::Range(0, 500));
  CLI::Option* config = command.add_option("--config", options.config_file,
                                           "An administrator's configuration of an existing cell");
  config->needs(command.add_option("--run-name", options.run_name,
                                   "A new prefix for the run's volumes, the same for all shards"));
  command
      .add_option("--token-key-file", options.token_key_file,
                  "The cell's token signing key, with which the fill makes users")
      ->needs(config);
  command
      .add_option("--exchange-directory", options.exchange_directory,
                  "A directory that all shards share, to use in place of the cell")
      ->needs(config);
  return config;
}

void add_shard_options(CLI::App& command, RunOptions& options, CLI::Option* config) {
  for (CLI::Option* option :
       {command.add_option("--shard-index", options.shard_index, "This machine's shard, from 0"),
        command.add_option("--shard-count", options.shard_count, "The number of shards")
            ->check(CLI::Range(1, 1000)),
        command.add_option("--tool-shard-count", options.tool_shard_count,
                           "The number of shards, from 0, that are backup hosts without clients"),
        command.add_option("--start-time", options.start_time_s,
                           "The Unix time of the warm-up's start (default: when all are ready)"),
        command
            .add_option("--clock-skew", options.clock_skew_s,
                        "The most seconds by which two shards' clocks differ")
            ->check(CLI::Range(0.0, 60.0))
            ->capture_default_str(),
        command.add_option("--faulted-node", options.faulted_nodes,
                           "A node that is faulted from outside, or sync-site, or all"),
        command.add_flag("--allow-io-errors", options.allows_io_errors,
                         "List disk errors during the run in the result, instead of as violations"),
        command.add_option("--lost-server", options.lost_servers,
                           "A file server whose disk is destroyed from outside")}) {
    option->needs(config);
  }
}

void add_run_options(CLI::App& command, RunOptions& options, Path& output_file) {
  CLI::Option* config = add_cell_options(command, options);
  command.add_option("--output", output_file, "Where to write the result as JSON");
  command.add_option("--rate-scale", options.rate_scale, "Multiplies every rate")
      ->check(CLI::Range(1e-6, 1e3))
      ->capture_default_str();
  command
      .add_option("--server-cpus", options.server_cpu_count,
                  "CPUs for each file server; 0 does not pin (default: 4, or 0 below 8 CPUs)")
      ->excludes(config);
  command
      .add_option("--server-setting", options.file_server_settings,
                  "A TOML line for the [file_server] section of the local cell")
      ->excludes(config);
  std::vector<std::string> networks = {options.network};
  for (const LinkType& link : kLinkTypes) networks.emplace_back(link.name);
  command.add_option("--network", options.network, "The link of each host of the local cell")
      ->check(CLI::IsMember(networks))
      ->capture_default_str()
      ->excludes(config);
  command.add_option("--disk", options.disk, "The disk and memory of each local file server")
      ->check(CLI::IsMember({"native", "slow"}))
      ->capture_default_str()
      ->excludes(config);
  command.add_option("--window", options.window_s, "The seconds in each entry of by_window")
      ->check(CLI::Range(1, 86'400))
      ->capture_default_str();
  std::map<std::string, Violation> faults;
  for (size_t index = 0; Violation(index) != Violation::kUnexpectedExit; ++index) {
    faults[kViolationNames[index]] = Violation(index);
  }
  command
      .add_option_function<std::string>(
          "--inject-fault",
          [&options, faults](const std::string& name) { options.injected_fault = faults.at(name); },
          "Misbehaves on purpose, to show that this violation is detected")
      ->check(CLI::IsMember(faults));
  add_shard_options(command, options, config);
}

Result<> publish_result(const Result<Json>& result, const Path& output_file) {
  TRY(result);
  print_summary(*result);
  std::fflush(stdout);
  if (!output_file.empty()) {
    const std::string text = result->dump(1, ' ', false, Json::error_handler_t::replace);
    TRY(make_directories(std::filesystem::absolute(output_file).parent_path(), 0755));
    TRY(write_file_atomically(std::filesystem::absolute(output_file), text + "\n", 0644));
  }
  if (get_violation_count(*result) > 0)
    return make_error(ErrorCode::kCorrupt, "the run had violations");
  if (!is_valid_run(*result)) return make_error(ErrorCode::kInternal, "the run is invalid");
  return {};
}

int run_command_line(int argc, char** argv) {
  initialize_openssl();
  RunOptions options;
  Path output_file;
  double precision = 0.05;
  CLI::App app("Runs simulated clients against a cell and checks every result.", "cellfs-load");
  app.set_version_flag("--version", cellfs::get_version());
  app.require_subcommand(1)->footer(kExamples);
  CLI::App* run = app.add_subcommand("run", "Run a workload");
  add_run_options(*run, options, output_file);
  CLI::App* capacity =
      app.add_subcommand("capacity", "Find the highest rate scale with every p99 within 20 ms");
  add_run_options(*capacity, options, output_file);
  capacity->add_option("--precision", precision, "The relative precision of the rate scale")
      ->check(CLI::Range(0.001, 10.0))
      ->capture_default_str();
  CLI::App* fill = app.add_subcommand("fill", "Fill an existing cell ahead of a run");
  add_cell_options(*fill, options)->required();
  CLI::App* describe = app.add_subcommand("describe", "Validate a workload and print its size");
  describe->add_option("FILE", options.workload_file, "The workload file")->required();
  CLI::App* worker = app.add_subcommand("worker")->group("");  // Hidden: `run` starts it.
  worker->add_option("DIRECTORY", options.directory)->required();
  try {
    app.parse(argc, argv);
    if (std::max(options.shard_index, options.tool_shard_count) >= options.shard_count) {
      throw CLI::ValidationError(
          "--shard-index and --tool-shard-count must be less than --shard-count");
    }
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitStatus;
  }

  raise_descriptor_limit();
  std::signal(SIGPIPE, SIG_IGN);
  if (*worker) return report_exit(run_worker(options.directory));
  if (*describe) return report_exit(describe_workload(options.workload_file));
  if (*fill) return report_exit(fill_existing_cell(options));
  return report_exit(publish_result(
      *run ? run_workload(options) : find_capacity(options, precision), output_file));
}

}  // namespace
}  // namespace cellfs::load

int main(int argc, char** argv) { return cellfs::load::run_command_line(argc, argv); }
