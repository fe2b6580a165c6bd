#include "location/planner/protection_report.h"

#include <fmt/format.h>

#include "location_client/copy_space.h"

namespace cellfs::location {
namespace {

void add_volumes(pb::ServerStatus& status, const pb::VolumeSample& sample, std::string reason,
                 std::string_view description, std::string remedy) {
  add_metric(status, "cellfs_unprotected_volumes", sample.count(), {{"reason", std::move(reason)}});
  if (sample.count() == 0 || description.empty()) return;
  const bool has_more = std::cmp_greater(sample.count(), sample.names_size());
  add_problem(status,
              fmt::format("{} ({}): {}{}", description, sample.count(),
                          fmt::join(sample.names(), ", "), has_more ? " ..." : ""),
              std::move(remedy));
}

// Their own server cannot report them.
pb::VolumeSample sample_unavailable_volumes(const Database& database, const CellView& cell,
                                            const std::vector<AssessedVolume>& volumes) {
  pb::VolumeSample sample;
  for (const AssessedVolume& volume : volumes) {
    if (volume.assessment.is_out_of_sync &&
        cell.get_server(volume.primary_index).state <= ServerState::kSilent) {
      add_to_sample(database, volume, sample);
    }
  }
  return sample;
}

void add_full_servers(pb::ServerStatus& status, const CellView& cell) {
  std::vector<std::string_view> names;
  for (const ServerView& server : cell.get_servers()) {
    if (server.is_running() && server.is_nearly_full()) names.push_back(server.name);
  }
  if (names.empty()) return;
  add_problem(status,
              fmt::format("servers whose disks are over {}% full have no space for larger missing "
                          "copies: {}",
                          client::kNearlyFullPercent, fmt::join(names, ", ")),
              "Free space there, or run `cellfs partition add`.");
}

void add_slow_hardware(pb::ServerStatus& status, const Database& database) {
  size_t count = 0;
  const auto add_device = [&](const std::string& device, const std::string& server) {
    ++count;
    add_problem(status, device + " is slow: it takes over ten times as long as its peers",
                fmt::format("Repair or replace it. Volumes with a standby leave it by themselves; "
                            "`cellfs server drain {}` moves the others.",
                            server));
  };
  for (const auto& [name, server] : database.servers) {
    if (server.has_slow_link()) add_device("the link of " + name, name);
    for (const pb::StoreEntry& store : server.stores()) {
      if (store.is_slow() && !store.is_retired())
        add_device(fmt::format("the disk {} of {}", store.path(), name), name);
    }
  }
  add_metric(status, "cellfs_slow_devices", count);
}

}  // namespace

pb::ServerStatus describe_protection(const Database& database, const CellView& cell,
                                     const std::vector<AssessedVolume>& volumes) {
  const pb::ProtectionStatus protection = summarize_protection(database, volumes);
  pb::ServerStatus status;
  add_volumes(status, sample_unavailable_volumes(database, cell, volumes), "primary_down",
              "volumes whose server is down and whose standby cannot take over",
              "Start the server that `cellfs volume show` names. If its disk is lost, run `cellfs "
              "partition retire`, and then `cellfs volume promote` for each, which continues from "
              "the standby.");
  add_volumes(status, protection.without_standby(), "no_standby", "volumes without a standby",
              "They get one by themselves. If this lasts, start their server, or add a file server "
              "with free space.");
  // Their primaries report these.
  add_volumes(status, protection.out_of_sync(), "out_of_sync", "", "");
  add_volumes(status, protection.in_one_zone(), "one_zone",
              "volumes whose standby is in their own zone",
              "The standbys move by themselves. If this lasts, start the other zone's servers, or "
              "add space there.");
  add_volumes(status, protection.with_lost_replica(), "silent_replica",
              "volumes with a read-only copy on a server that is down",
              "The copies are replaced by themselves. If this lasts, start that server, or add a "
              "file server.");
  if (protection.has_without_standby() || protection.has_out_of_sync() ||
      protection.has_in_one_zone() || protection.has_with_lost_replica()) {
    add_full_servers(status, cell);
  }
  add_slow_hardware(status, database);
  return status;
}

}  // namespace cellfs::location
