#include "base/log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <utility>

namespace cellfs {
namespace {

// The logger is never destroyed, because other threads may log during exit.
spdlog::logger& create_logger() {
  spdlog::cfg::load_env_levels();
  auto* logger = new spdlog::logger("cellfs", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_level(spdlog::get_level());
  logger->set_pattern("time=%Y-%m-%dT%H:%M:%S.%e%z level=%l pid=%P message=%v");
  return *logger;
}

}  // namespace

void write_log(LogLevel level, fmt::string_view format, fmt::format_args args) {
  static spdlog::logger& logger = create_logger();
  constexpr spdlog::level::level_enum kLevels[] = {spdlog::level::debug, spdlog::level::info,
                                                   spdlog::level::warn, spdlog::level::err};
  const auto mapped_level = kLevels[std::to_underlying(level)];
  if (logger.should_log(mapped_level)) logger.log(mapped_level, "{:?}", fmt::vformat(format, args));
}

}  // namespace cellfs
