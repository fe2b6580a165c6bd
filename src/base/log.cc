#include "base/log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <utility>

#include "base/log_output.h"

namespace cellfs {
namespace {

// It has no lock around the output, so that threads wait for a blocked disk concurrently.
class OutputSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    std::unique_lock lock(format_mutex_);
    spdlog::memory_buf_t text;
    const size_t dropped_count = std::exchange(dropped_count_, 0);
    if (dropped_count > 0) {
      const std::string notice =
          fmt::format("\"dropped {} records while the log was blocked\"", dropped_count);
      formatter_->format({message.logger_name, spdlog::level::warn, notice}, text);
    }
    formatter_->format(message, text);
    lock.unlock();
    if (write_log_record(std::string(text.data(), text.size()))) return;
    lock.lock();
    dropped_count_ += dropped_count + 1;
  }
  void flush_() override {}

  std::mutex format_mutex_;
  size_t dropped_count_ = 0;
};

// The logger is never destroyed, because other threads may log during exit.
spdlog::logger& create_logger() {
  spdlog::cfg::load_env_levels();
  auto* logger = new spdlog::logger("cellfs", std::make_shared<OutputSink>());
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
