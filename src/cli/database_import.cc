#include "cli/database_import.h"

#include <set>

#include "base/log.h"
#include "base/names.h"
#include "cli/cell_status.h"
#include "location_client/identity_calls.h"
#include "maintenance/export_update.h"
#include "maintenance/partitions.h"
#include "maintenance/release_copies.h"

namespace cellfs::cli {
namespace {

using namespace maintenance;

constexpr auto kConsistency = client::Consistency::kLinearizable;

std::unexpected<Error> make_unregistered_error(const Context& context, const std::string& server,
                                               const std::string& subject) {
  return make_error(ErrorCode::kUnavailable,
                    "{} has not registered, and may hold a newer copy of {}: start it, or "
                    "remove it from [[servers]] in {}",
                    server, subject, context.options.config_file.string());
}

// The import would assign the volume to another server, and the restore would supersede it.
Result<> check_named_servers(const Context& context, const Tool& tool,
                             const pb::DatabaseExport& database) {
  for (const pb::VolumeEntry& entry : database.volumes()) {
    for (const std::string& server : {entry.server(), entry.standby().server()}) {
      if (!tool.find_server(server) &&
          std::ranges::count(context.config.servers, server, &ServerAddresses::name) > 0) {
        return make_unregistered_error(context, server, "volume " + entry.name());
      }
    }
  }
  return {};
}

// A volume or its standby can have moved to any file server after the export.
Task<Result<>> check_all_servers(Context& context, const Tool& tool) {
  CO_TRY_ASSIGN(const CellStatus cell_status,
                co_await collect_cell_status(context, tool.get_deadline(5s)));
  for (const auto& [name, node] : cell_status.nodes) {
    const bool is_other_kind =
        std::ranges::count(context.config.cell.location_servers, name, &Endpoint::name) > 0 ||
        (node.state == "running" && !node.has_server_answered);
    if (!is_other_kind && !tool.find_server(name))
      co_return make_unregistered_error(context, name, "a volume");
  }
  co_return {};
}

// Whether any exported store has survived, but no server lists some volume's read-write copy.
// That volume's own store may have been drained and replaced.
bool has_moved_volume(const Tool& tool, const pb::DatabaseExport& database,
                      const CopyListing& listing) {
  std::set<uint64_t> listed_ids;
  for (const ServerCopy& survivor : listing.copies) {
    if (!survivor.copy.is_standby()) listed_ids.insert(survivor.copy.volume_id());
  }
  const auto is_listed = [&](const pb::VolumeEntry& entry) {
    return listed_ids.contains(entry.id());
  };
  const auto has_live_store = [&](const pb::VolumeEntry& entry) {
    return find_live_store(tool.find_server(entry.server()).value_or(nullptr), entry) != nullptr;
  };
  return std::ranges::any_of(database.volumes(), has_live_store) &&
         !std::ranges::all_of(database.volumes(), is_listed);
}

// Erases the copies that the cell's own entries account for.
Task<Result<>> erase_known_copies(Context& context, Tool& tool, CopyListing& listing) {
  CO_TRY_ASSIGN(const auto servers,
                co_await context.location.list_servers(kConsistency, tool.get_deadline()));
  CO_TRY_ASSIGN(const auto entries,
                co_await context.location.list_volumes("", kConsistency, tool.get_deadline()));
  std::map<uint64_t, const pb::VolumeEntry*> entries_by_id;
  for (const pb::VolumeEntry& entry : entries) entries_by_id[entry.id()] = &entry;
  const bool is_imported = servers.freshness().cell_incarnation() > 1;
  std::erase_if(listing.copies, [&](const ServerCopy& survivor) {
    const auto entry = entries_by_id.find(survivor.copy.volume_id());
    // A new cell's root volume has the ID of the lost one.
    return entry != entries_by_id.end() &&
           (is_imported || entry->second->server() == survivor.server);
  });
  co_return {};
}

}  // namespace

Task<Result<>> import_updated_database(Context& context, Tool& tool, pb::DatabaseExport database) {
  CO_TRY(check_named_servers(context, tool, database));
  CopyListing listing = co_await list_stored_copies(tool);
  const bool has_moved = has_moved_volume(tool, database, listing);
  CO_TRY(co_await erase_known_copies(context, tool, listing));
  const auto uncertain_names = apply_surviving_copies(database, listing.copies);
  if (has_moved || !uncertain_names.empty()) CO_TRY(co_await check_all_servers(context, tool));
  if (!uncertain_names.empty() && !listing.completeness) {
    co_return add_context(
        listing.completeness.error(),
        fmt::format("the standby of volume {} may have newer data on a partition that is not "
                    "retired",
                    uncertain_names.front()));
  }
  CO_TRY(co_await apply_surviving_releases(tool, database));
  CO_TRY(co_await client::import_database(context.location, std::move(database),
                                          tool.get_deadline(1h)));
  CO_TRY_ASSIGN(const auto entries,
                co_await context.location.list_volumes("", kConsistency, tool.get_deadline()));
  for (const pb::VolumeEntry& entry : entries) {
    if (entry.name() == make_recovered_name(entry.id()))
      log_warning("volume {} has that name because another volume has taken its own", entry.name());
  }
  co_return {};
}

}  // namespace cellfs::cli
