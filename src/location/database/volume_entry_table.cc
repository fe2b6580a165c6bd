#include "location/database/volume_entry_table.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "base/result.h"

namespace cellfs::location {

std::vector<std::string_view> list_named_servers(const pb::VolumeEntry& entry) {
  std::vector<std::string_view> names = {entry.server()};
  const auto add_name = [&](std::string_view name) {
    if (!name.empty() && std::ranges::count(names, name) == 0) names.push_back(name);
  };
  for (const pb::ReplicaEntry& replica : entry.replicas()) add_name(replica.server());
  add_name(entry.job().target_server());
  add_name(entry.standby().server());
  add_name(entry.former_standby().server());
  add_name(entry.next_standby_server());
  return names;
}

const pb::VolumeEntry& VolumeEntryTable::put(pb::VolumeEntry entry) {
  const auto [position, is_new] = entries_.try_emplace(entry.id());
  pb::VolumeEntry& stored = position->second;
  if (!is_new) retire_entry(stored, entry.generation());
  stored = std::move(entry);
  last_generation_ = std::max(last_generation_, stored.generation());
  add_to_indexes(stored);
  return stored;
}

void VolumeEntryTable::erase(uint64_t id, uint64_t generation) {
  retire_entry(entries_.at(id), generation);
  entries_.erase(id);
}

void VolumeEntryTable::put_dropped(const std::string& server, uint64_t id, uint64_t generation) {
  ServerFeed& feed = feeds_[server];
  feed.ids_by_generation[generation] = id;
  feed.drop_generations_by_id[id] = generation;
}

size_t VolumeEntryTable::NameHash::operator()(std::string_view name) const {
  size_t hash = 0;
  for (const char character : name) hash = hash * 131 + (character | 0x20);  // ASCII's case bit.
  return hash;
}

bool VolumeEntryTable::NameEqual::operator()(AnyCaseName left, std::string_view right) const {
  return boost::iequals(left.text, right);
}

size_t VolumeEntryTable::get_name_shard(std::string_view name) {
  return NameHash()(name) % kNameShardCount;
}

const pb::VolumeEntry* VolumeEntryTable::find_by_name_in_any_case(std::string_view name) const {
  const NameIndex& entries = entries_by_name_[get_name_shard(name)];
  const auto position = entries.find(AnyCaseName{name});
  return position == entries.end() ? nullptr : position->second;
}

void VolumeEntryTable::add_to_indexes(const pb::VolumeEntry& entry) {
  if (entry.purge_time_ns() == 0) {
    entries_by_name_[get_name_shard(entry.name())][entry.name()] = &entry;
    if (!entry.pending_name().empty()) pending_names_.emplace(entry.pending_name(), entry.id());
  } else if (!entry.has_job()) {
    retained_entries_[{entry.purge_elapsed_ns(), entry.id()}] = &entry;
  }
  if (entry.has_job()) entries_by_job_id_[entry.job().id()] = &entry;
  for (const std::string_view server : list_named_servers(entry)) {
    ServerFeed& feed = feeds_[std::string(server)];
    if (const auto drop = feed.drop_generations_by_id.extract(entry.id())) {
      feed.ids_by_generation.erase(drop.mapped());
    }
    feed.ids_by_generation[entry.generation()] = entry.id();
  }
}

void VolumeEntryTable::retire_entry(const pb::VolumeEntry& entry, uint64_t generation) {
  if (scan_ && scan_->needs_entry(entry)) scan_->replaced_entries.push_back(entry);
  if (entry.purge_time_ns() == 0)
    entries_by_name_[get_name_shard(entry.name())].erase(entry.name());
  pending_names_.erase({entry.pending_name(), entry.id()});
  retained_entries_.erase({entry.purge_elapsed_ns(), entry.id()});
  entries_by_job_id_.erase(entry.job().id());
  for (const std::string_view server : list_named_servers(entry)) {
    feeds_.find(server)->second.ids_by_generation.erase(entry.generation());
    put_dropped(std::string(server), entry.id(), generation);
  }
}

const pb::VolumeEntry* VolumeEntryTable::find_by_id(uint64_t id) const {
  const auto position = entries_.find(id);
  return position == entries_.end() ? nullptr : &position->second;
}

const pb::VolumeEntry* VolumeEntryTable::find_by_name(std::string_view name) const {
  const NameIndex& entries = entries_by_name_[get_name_shard(name)];
  const auto position = entries.find(name);
  return position == entries.end() ? nullptr : position->second;
}

const pb::VolumeEntry* VolumeEntryTable::find_by_pending_name(const std::string& name) const {
  const auto position = pending_names_.lower_bound({name, 0});
  if (position == pending_names_.end() || position->first != name) return nullptr;
  return find_by_id(position->second);
}

bool VolumeEntryTable::has_ever_held(uint64_t id) const {
  return entries_.contains(id) || std::ranges::any_of(feeds_, [&](const auto& feed) {
           return feed.second.drop_generations_by_id.contains(id);
         });
}

const VolumeEntryTable::ServerFeed& VolumeEntryTable::get_feed(std::string_view server) const {
  static const ServerFeed kEmptyFeed;
  const auto position = feeds_.find(server);
  return position == feeds_.end() ? kEmptyFeed : position->second;
}

const pb::VolumeEntry* VolumeEntryTable::find_purgeable(uint64_t elapsed_ns) const {
  // An entry without purge_elapsed_ns stays until an operator purges it.
  const auto first = retained_entries_.lower_bound({1, 0});
  if (first == retained_entries_.end()) return nullptr;
  return first->second->purge_elapsed_ns() <= elapsed_ns ? first->second : nullptr;
}

void VolumeEntryTable::start_scan() {
  CHECK(!scan_);
  scan_ = Scan{.last_generation = last_generation_,
               .last_id = entries_.empty() ? 0 : entries_.rbegin()->first};
}

bool VolumeEntryTable::continue_scan(size_t max_count,
                                     google::protobuf::RepeatedPtrField<pb::VolumeEntry>& output) {
  for (pb::VolumeEntry& entry : std::exchange(scan_->replaced_entries, {})) {
    output.Add(std::move(entry));
  }
  const auto end = entries_.upper_bound(scan_->last_id);
  for (auto position = entries_.lower_bound(scan_->next_id); position != end; ++position) {
    scan_->next_id = position->first;
    if (max_count-- == 0) return true;
    if (scan_->needs_entry(position->second)) *output.Add() = position->second;
  }
  scan_.reset();
  return false;
}

}  // namespace cellfs::location
