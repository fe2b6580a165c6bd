#include "maintenance/export_update.h"

#include <set>

#include "base/names.h"

namespace cellfs::maintenance {
namespace {

// A promotion or an eviction leaves the copy that serves unpaired, or paired in a later term.
auto get_rank(const ServerCopy* survivor) {
  const pb::StoredCopyInfo& copy = survivor->copy;
  const bool serves_alone = !copy.is_standby() && copy.paired_term() == 0;
  return std::tuple(copy.incarnation(), serves_alone, copy.paired_term(), !copy.is_standby());
}

// Which of two volumes keeps a name that both have. The lowest value does.
enum class NamePriority { kChangedAfterExport, kSurviving, kExported, kOther };

// `entry` is empty if the export lacks the volume.
NamePriority apply_name(pb::VolumeEntry& entry, const pb::StoredCopyInfo& newest) {
  using enum NamePriority;
  const bool is_exported = !entry.name().empty();
  if (is_exported && newest.is_standby()) return kExported;  // A rename does not reach a standby.
  const bool has_changed = std::exchange(*entry.mutable_name(), newest.name()) != newest.name();
  if (newest.is_removed() || newest.is_standby()) return kOther;
  return has_changed ? kChangedAfterExport : kSurviving;
}

void assign_servers(pb::VolumeEntry& entry, const ServerCopy& newest,
                    const std::vector<const ServerCopy*>& existing_copies) {
  if (entry.server() != newest.server &&
      (newest.copy.is_standby() || entry.standby().server() == newest.server)) {
    entry.mutable_standby()->set_server(entry.server());
  }
  entry.set_server(newest.server);
  for (const ServerCopy* other : existing_copies) {
    if (other->server == newest.server) continue;
    if (!other->copy.is_standby() && get_rank(other) < get_rank(&newest))
      entry.add_superseded_store_ids(other->copy.store_id());
    if (other->copy.is_standby() || other->copy.paired_term() != 0)
      entry.mutable_standby()->set_server(other->server);
  }
}

}  // namespace

std::vector<std::string> apply_surviving_copies(pb::DatabaseExport& database,
                                                const std::vector<ServerCopy>& copies) {
  std::map<uint64_t, std::pair<NamePriority, pb::VolumeEntry>> entries;
  for (pb::VolumeEntry& entry : *database.mutable_volumes()) {
    const uint64_t id = entry.id();
    entries[id] = {NamePriority::kExported, std::move(entry)};
  }
  std::map<uint64_t, std::vector<const ServerCopy*>> copies_by_id;
  for (const ServerCopy& survivor : copies)
    copies_by_id[survivor.copy.volume_id()].push_back(&survivor);

  std::vector<std::string> uncertain_names;
  for (const auto& [id, existing_copies] : copies_by_id) {
    const ServerCopy* newest = std::ranges::max(existing_copies, {}, get_rank);
    const pb::StoredCopyInfo& copy = newest->copy;
    // Its server reports a removed volume by itself.
    if (!entries.contains(id) && copy.is_removed() && existing_copies.size() == 1) continue;
    auto& [priority, entry] = entries[id];
    if (entry.id() == 0) {
      entry.set_id(id);
      entry.set_incarnation(copy.incarnation());
      *entry.mutable_settings() = copy.settings();
    }
    const uint64_t min_incarnation =
        entry.exported_incarnation() != 0 ? entry.exported_incarnation() : entry.incarnation();
    if (copy.incarnation() < min_incarnation) continue;
    priority = apply_name(entry, copy);
    assign_servers(entry, *newest, existing_copies);
    const auto is_its_standby = [&](const ServerCopy* other) {
      return other->copy.is_standby() && other->copy.paired_term() == copy.paired_term();
    };
    const bool has_standby = std::ranges::any_of(existing_copies, is_its_standby);
    entry.set_unpromoted_term(has_standby ? copy.paired_term() : 0);
    if (copy.paired_term() != 0 && !has_standby) uncertain_names.push_back(entry.name());
  }

  std::multimap<NamePriority, pb::VolumeEntry*> entries_by_priority;
  for (auto& [id, item] : entries) entries_by_priority.emplace(item.first, &item.second);
  std::set<std::string> names;
  for (const auto& [priority, entry] : entries_by_priority) {
    if (!names.insert(entry->name()).second) entry->set_name(make_recovered_name(entry->id()));
  }
  database.clear_volumes();
  for (auto& [id, item] : entries) *database.add_volumes() = std::move(item.second);
  return uncertain_names;
}

}  // namespace cellfs::maintenance
