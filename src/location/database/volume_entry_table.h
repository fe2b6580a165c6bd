// The volume entries and their indexes.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "proto/location_peer.pb.h"

namespace cellfs::location {

// Every server that `entry` names, without duplicates.
std::vector<std::string_view> list_named_servers(const pb::VolumeEntry& entry);

// Not thread-safe. A returned pointer is valid until the entry is erased, and shows later changes.
class VolumeEntryTable {
 public:
  // What one file server follows.
  struct ServerFeed {
    std::map<uint64_t, uint64_t> ids_by_generation;  // Each volume once, dropped ones included.
    std::map<uint64_t, uint64_t> drop_generations_by_id;

    size_t get_volume_count() const {
      return ids_by_generation.size() - drop_generations_by_id.size();
    }
  };

  // The indexes point into the entries, so it cannot be copied.
  VolumeEntryTable() = default;
  VolumeEntryTable(VolumeEntryTable&&) = default;
  VolumeEntryTable& operator=(VolumeEntryTable&&) = default;

  // Inserts or replaces the entry with the same ID. Its generation must be new.
  const pb::VolumeEntry& put(pb::VolumeEntry entry);
  void erase(uint64_t id, uint64_t generation);
  void put_dropped(const std::string& server, uint64_t id, uint64_t generation);

  const pb::VolumeEntry* find_by_id(uint64_t id) const;  // Also a removed one.
  const pb::VolumeEntry* find_by_name(std::string_view name) const;
  const pb::VolumeEntry* find_by_name_in_any_case(std::string_view name) const;
  const pb::VolumeEntry* find_by_pending_name(const std::string& name) const;
  bool has_ever_held(uint64_t id) const;
  const ServerFeed& get_feed(std::string_view server) const;

  const auto& get_entries() const { return entries_; }
  const auto& get_feeds() const { return feeds_; }
  const auto& get_entries_by_job_id() const { return entries_by_job_id_; }
  // The removed volumes without a job, by purge_elapsed_ns and ID.
  const auto& get_retained_entries() const { return retained_entries_; }
  // One of them whose remove job is due at `elapsed_ns`.
  const pb::VolumeEntry* find_purgeable(uint64_t elapsed_ns) const;

  // A scan copies the entries as they were at start_scan, in steps between which the table may
  // change. One scan runs at a time.
  void start_scan();
  // Examines up to `max_count` entries. Returns false once `output` has received the last one.
  bool continue_scan(size_t max_count, google::protobuf::RepeatedPtrField<pb::VolumeEntry>& output);

 private:
  struct Scan {
    bool needs_entry(const pb::VolumeEntry& entry) const {
      return entry.id() >= next_id && entry.generation() <= last_generation;
    }

    uint64_t last_generation = 0;
    uint64_t last_id = 0;
    uint64_t next_id = 0;
    std::vector<pb::VolumeEntry> replaced_entries;  // Changed before the scan reached them.
  };

  // The hash ignores case, so that one index serves both kinds of lookup.
  struct AnyCaseName {
    std::string_view text;
  };
  struct NameHash {
    using is_transparent = void;
    size_t operator()(std::string_view name) const;
    size_t operator()(AnyCaseName name) const { return (*this)(name.text); }
  };
  struct NameEqual {
    using is_transparent = void;
    bool operator()(std::string_view left, std::string_view right) const { return left == right; }
    bool operator()(AnyCaseName left, std::string_view right) const;
  };
  using NameIndex =
      boost::unordered_flat_map<std::string_view, const pb::VolumeEntry*, NameHash, NameEqual>;
  static constexpr size_t kNameShardCount = 256;

  static size_t get_name_shard(std::string_view name);
  void add_to_indexes(const pb::VolumeEntry& entry);
  // Precedes a replacement or an erasure. Marks the volume as dropped at `generation` on all its
  // servers.
  void retire_entry(const pb::VolumeEntry& entry, uint64_t generation);

  std::map<uint64_t, pb::VolumeEntry> entries_;
  // Sharded, because readers wait while a table grows.
  std::vector<NameIndex> entries_by_name_{kNameShardCount};
  std::set<std::pair<std::string, uint64_t>> pending_names_;  // With the volume's ID.
  std::map<uint64_t, const pb::VolumeEntry*> entries_by_job_id_;
  std::map<std::pair<uint64_t, uint64_t>, const pb::VolumeEntry*> retained_entries_;
  std::map<std::string, ServerFeed, std::less<>> feeds_;
  uint64_t last_generation_ = 0;
  std::optional<Scan> scan_;
};

}  // namespace cellfs::location
