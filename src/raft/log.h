// The entries since the last compaction, in memory, and how much of them is on disk.
#pragma once

#include <deque>
#include <set>

#include "raft/configuration.h"

namespace cellfs::raft {

// Ordered as elections compare logs.
struct Position {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const Position&) const = default;
};

Position decode_position(const pb::LogPosition& position);
pb::LogPosition encode_position(Position position);

// Applies `write` to the whole stored state `state`.
void merge_write(pb::LogWrite& state, pb::LogWrite write);

class Log {
 public:
  explicit Log(pb::LogWrite stored);

  Position get_base() const { return decode_position(base_.position()); }
  Position get_last() const { return get_position(get_last_index()); }
  uint64_t get_last_index() const { return get_base().index + entries_.size(); }
  uint64_t get_durable_index() const { return durable_index_; }
  // `index` is that of the base or of an entry.
  Position get_position(uint64_t index) const;
  const pb::LogEntry& get_entry(uint64_t index) const;
  bool contains(Position position) const;
  // Also true for a position that can precede the base.
  bool is_consistent_with(Position position) const;

  // The configuration in effect at `index`, by default the latest, and the index that set it.
  const Configuration& get_configuration(uint64_t index = UINT64_MAX) const;
  uint64_t get_configuration_index(uint64_t index = UINT64_MAX) const;
  pb::LogBase make_base(uint64_t index) const;

  void append(pb::LogEntry entry);
  void truncate_from(uint64_t index);
  // Drops the entries up to `base`, or all if the log does not contain it. The snapshot that
  // includes `base` must be durable.
  void advance_base(pb::LogBase base);

  // One write is in progress at a time. The log may change meanwhile.
  bool has_unwritten_changes() const { return is_base_changed_ || are_entries_changed_; }
  pb::LogWrite start_write();
  void finish_write() { durable_index_ = written_index_; }

 private:
  pb::LogBase base_;
  std::deque<pb::LogEntry> entries_;
  std::set<uint64_t> configuration_indexes_;
  uint64_t durable_index_ = 0;
  uint64_t written_index_ = 0;  // Includes the write in progress.
  bool is_base_changed_ = false;
  bool are_entries_changed_ = false;
};

}  // namespace cellfs::raft
