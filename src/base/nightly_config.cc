#include "base/nightly_config.h"

#include <fmt/chrono.h>

#include <ctime>

#include "base/checksum.h"

namespace cellfs {
namespace {

std::optional<OffsiteConfig> read_offsite_config(const ConfigTable& table) {
  const Path directory = table.get_file_path().parent_path();
  OffsiteConfig config{.remote = table.get_string("offsite_remote", ""),
                       .key_file = table.get_path("offsite_key_file", directory / "offsite.key"),
                       .rclone_config_file =
                           table.get_path("offsite_rclone_config_file", directory / "rclone.conf")};
  config.full_copy_period = table.get_duration("offsite_full_copy_period", config.full_copy_period);
  if (config.full_copy_period < 24h)
    table.reject_value("offsite_full_copy_period", "expected at least \"1d\"");
  if (!table.has_key("offsite_remote")) return std::nullopt;
  if (const Result<> valid = check_offsite_remote(config.remote); !valid)
    table.reject_value("offsite_remote", valid.error().message);
  return config;
}

}  // namespace

Result<> check_offsite_remote(const std::string& remote) {
  const size_t separator = remote.find_first_of(":/");
  if (separator != std::string::npos && remote[separator] == ':' &&
      remote.compare(separator, 3, "://") != 0) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not an rclone remote: expected NAME:PATH, with a NAME from its "
                    "configuration",
                    remote);
}

Result<NightlyConfig> read_nightly_config(const ConfigTable& root) {
  const ConfigTable table = root.get_table("nightly");
  NightlyConfig config{.repository = table.get_path("repository")};
  const auto read_count = [&](const char* key, int64_t minimum, int64_t maximum, uint64_t& value) {
    value = table.get_integer(key, minimum, maximum, value);
  };
  read_count("shard_count", 1, 1000, config.shard.count);
  read_count("shard_index", 0, config.shard.count - 1, config.shard.index);
  read_count("keep_daily", 1, 10000, config.retention.daily_count);
  read_count("keep_weekly", 0, 10000, config.retention.weekly_count);
  read_count("keep_monthly", 0, 10000, config.retention.monthly_count);
  read_count("snapshot_count", 1, 100, config.snapshot_count);
  read_count("scrub_period_days", 1, 10000, config.scrub_period_days);
  config.hang_timeout = table.get_duration("hang_timeout", config.hang_timeout);
  if (config.hang_timeout < 5s) table.reject_value("hang_timeout", "expected at least 5s");

  const std::string time_text = table.get_string("time", "03:00");
  std::tm time{};
  const char* end = strptime(time_text.c_str(), "%H:%M", &time);
  if (end == nullptr || *end != '\0') table.reject_value("time", "expected \"HH:MM\"");
  config.time_of_day = time.tm_hour * 1h + time.tm_min * 1min;
  config.offsite = read_offsite_config(table);
  TRY(table.check_keys());
  return config;
}

int64_t get_current_day() { return Duration(get_wall_time_ns()) / 24h; }

bool is_due_today(uint64_t volume_id, uint64_t period_days, uint64_t missed_day_count) {
  // Hashed, so that the selection is independent of the shards.
  const uint64_t phase = compute_checksum(std::to_string(volume_id)) % period_days;
  return (get_current_day() % period_days + period_days - phase) % period_days <= missed_day_count;
}

std::string get_due_night(std::chrono::minutes time_of_day, int64_t wall_time_ns) {
  std::tm local_time = fmt::localtime(Duration(wall_time_ns) / 1s);
  // Reading the local fields as UTC makes the subtraction independent of the zone's offset.
  return fmt::format("{:%Y-%m-%d}", fmt::gmtime(timegm(&local_time) - time_of_day / 1s));
}

bool is_night_due(std::chrono::minutes time_of_day, const std::string& last_night,
                  int64_t wall_time_ns) {
  // Inequality, not order: a date recorded under a wrong clock must not suspend backups. The second
  // test covers a clock that was set back across `time_of_day`.
  return get_due_night(time_of_day, wall_time_ns) != last_night &&
         get_due_night(time_of_day, wall_time_ns + Duration(2h).count()) != last_night;
}

}  // namespace cellfs
