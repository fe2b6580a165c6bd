#include "base/server_config.h"

#include "base/ldap_config.h"
#include "base/limits.h"
#include "base/nightly_config.h"
#include "base/thread_pool.h"

namespace cellfs {

Result<FileServerConfig> read_file_server_config(const ConfigTable& parent) {
  const ConfigTable table = parent.get_table("file_server");
  FileServerConfig config{.data_directories = table.get_paths("data_directories")};
  // Loops on three quarters of the CPUs shorten light calls' waits beside a heavy user, but lower
  // the capacity. They suit a server with CPUs to spare: see journal/loop-stalls.md.
  config.thread_count = table.get_integer("thread_count", 1, 1024, get_cpu_count());
  config.cache_bytes = table.get_size("cache_size", 4 * kGiB);
  config.allows_damage_injection = table.get_bool("allow_damage_injection", false);
  config.hourly_snapshot_interval = table.get_duration("hourly_snapshot_interval", 1h);
  if (config.hourly_snapshot_interval < 1s || config.hourly_snapshot_interval > 24h)
    table.reject_value("hourly_snapshot_interval", "expected 1s to 24h");
  config.hourly_snapshot_count = table.get_integer("hourly_snapshot_count", 0, 256, 24);
  TRY(table.check_keys());  // Reports a misspelled data_directories as such.
  if (config.data_directories.empty() || config.data_directories.size() > kMaxPartitionCount) {
    table.reject_value("data_directories",
                       fmt::format("must list 1 to {} directories", kMaxPartitionCount));
  }
  TRY(table.check_keys());
  return config;
}

Result<LocationServerConfig> read_location_server_config(const ConfigTable& parent) {
  const ConfigTable table = parent.get_table("location_server");
  LocationServerConfig config{
      .data_directory = table.get_path("data_directory"),
      .root_server = table.get_string("root_server", ""),
      .protects_new_cell = table.get_bool("protects_new_cell", false),
      .signing_key_file = table.get_path("token_signing_key_file",
                                         table.get_file_path().parent_path() / "token-signing.key"),
      .keytab_file = table.get_path("kerberos_keytab_file", Path()),
      .realms = table.get_strings("kerberos_realms"),
      .login_lifetime = table.get_duration("login_lifetime", 24h),
      .renewal_limit = table.get_duration("login_renewal_limit", std::chrono::days(30)),
      .job_token_limit = table.get_duration("job_token_limit", std::chrono::days(30)),
      .gateway_token_lifetime = table.get_duration("gateway_token_lifetime", 1h)};
  config.thread_count =
      table.get_integer("thread_count", 1, 256, std::min<size_t>(4, get_cpu_count()));
  config.max_temporary_replica_count = table.get_integer("max_temporary_replica_count", 0, 48, 28);
  config.temporary_replica_idle_timeout =
      table.get_duration("temporary_replica_idle_timeout", 2min);
  if (config.job_token_limit > std::chrono::years(30))
    table.reject_value("job_token_limit", "expected at most 30 years");
  if (config.gateway_token_lifetime < 1s || config.gateway_token_lifetime > 24h)
    table.reject_value("gateway_token_lifetime", "expected 1s to 24h");
  TRY(table.check_keys());
  return config;
}

Result<SupervisorConfig> read_supervisor_config(const ConfigTable& parent) {
  const ConfigTable table = parent.get_table("supervisor");
  SupervisorConfig config{.log_directory = table.get_path("log_directory", "/var/log/cellfs")};
  for (const int64_t cpu : table.get_integers("server_cpus", 0, CPU_SETSIZE - 1)) {
    config.server_cpus.push_back(cpu);
  }
  RestartLimits& limits = config.limits;
  limits.frozen_timeout = table.get_duration("frozen_timeout", limits.frozen_timeout);
  limits.stop_timeout = table.get_duration("stop_timeout", limits.stop_timeout);
  if (limits.frozen_timeout < 3s) table.reject_value("frozen_timeout", "expected at least 3s");
  TRY(table.check_keys());
  return config;
}

Result<> check_node_sections(const ConfigTable& parent) {
  const bool is_file_server = parent.has_key("file_server");
  const bool is_location_server = parent.has_key("location_server");
  const bool is_backup_host = parent.has_key("nightly");
  if (is_file_server && is_location_server) {
    parent.reject_value("location_server", "a node has one server; give the host a second node");
  } else if (!is_file_server && !is_location_server && !is_backup_host) {
    parent.reject_value("file_server", "a node needs this table, location_server or nightly");
  }
  if (is_file_server) TRY(read_file_server_config(parent));
  if (is_location_server) TRY(read_location_server_config(parent));
  if (is_backup_host) TRY(read_nightly_config(parent));
  if (parent.has_key("ldap")) TRY(read_ldap_config(parent));
  TRY(read_supervisor_config(parent));
  return {};
}

}  // namespace cellfs
