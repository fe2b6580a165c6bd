// cellfs-storage-bench: the speed of one partition, without the network.
#include <CLI/CLI.hpp>

#include "base/daemon.h"
#include "storage/harness.h"

int main(int argc, char** argv) {
  using namespace cellfs::volume::bench;
  const std::map<std::string, cellfs::Result<> (*)(const Options&)> scenarios{
      {"mix", run_mix},
      {"stream", run_stream},
      {"scale", run_scale},
      {"night", run_night},
      {"segments", run_segments}};
  std::string scenario;
  Options options;

  CLI::App parser("Measures the storage layer on a new partition, and then removes it.");
  parser.option_defaults()->always_capture_default();
  parser.add_option("scenario", scenario)->required()->check(CLI::IsMember(scenarios));
  parser.add_option("--directory", options.partition.directory)
      ->required()
      ->check(CLI::NonexistentPath);
  parser.add_option("--cache", options.partition.cache_bytes)->transform(CLI::AsSizeValue(false));
  parser.add_option("--volumes", options.volume_count)->check(CLI::PositiveNumber);
  parser.add_option("--files-per-volume", options.files_per_volume)->check(CLI::PositiveNumber);
  parser.add_option("--median-file-bytes", options.median_file_bytes)->check(CLI::PositiveNumber);
  parser.add_option("--segment-count", options.segment_count)->check(CLI::Range(1000, 10'000'000));
  parser.add_option("--stream-mib", options.stream_mib)->check(CLI::PositiveNumber);
  parser.add_option("--seconds", options.duration_s)->check(CLI::PositiveNumber);
  parser.add_option("--write-seconds", options.write_duration_s, "Of scale's overwrites")
      ->check(CLI::PositiveNumber);
  parser.add_option("--rate", options.rate, "Operations per second of mix, or overwrites of scale")
      ->check(CLI::PositiveNumber);
  parser.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  parser.add_flag("--maintenance", options.runs_maintenance, "Clone, dump and check during mix");
  CLI11_PARSE(parser, argc, argv);

  const int status = cellfs::report_exit(scenarios.at(scenario)(options));
  std::filesystem::remove_all(options.partition.directory);
  return status;
}
