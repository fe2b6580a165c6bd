#include "raft/log.h"

#include "base/result.h"

namespace cellfs::raft {

Position decode_position(const pb::LogPosition& position) {
  return {.term = position.term(), .index = position.index()};
}

pb::LogPosition encode_position(Position position) {
  pb::LogPosition encoded;
  encoded.set_term(position.term);
  encoded.set_index(position.index);
  return encoded;
}

void merge_write(pb::LogWrite& state, pb::LogWrite write) {
  if (write.has_base()) {
    state = std::move(write);
    return;
  }
  auto& entries = *state.mutable_entries();
  const uint64_t retained_count = write.first_index() - state.base().position().index() - 1;
  CHECK(std::cmp_less_equal(retained_count, entries.size()));
  entries.erase(entries.begin() + static_cast<int>(retained_count), entries.end());
  for (pb::LogEntry& entry : *write.mutable_entries()) entries.Add(std::move(entry));
  *state.mutable_hard_state() = write.hard_state();
  state.set_sequence(write.sequence());
}

Log::Log(pb::LogWrite stored) : base_(stored.base()), is_base_changed_(!stored.has_base()) {
  for (pb::LogEntry& entry : *stored.mutable_entries()) append(std::move(entry));
  durable_index_ = written_index_ = get_last_index();
  are_entries_changed_ = false;
}

Position Log::get_position(uint64_t index) const {
  return index == get_base().index ? get_base() : Position{get_entry(index).term(), index};
}

const pb::LogEntry& Log::get_entry(uint64_t index) const {
  CHECK(index > get_base().index && index <= get_last_index());
  return entries_[index - get_base().index - 1];
}

bool Log::contains(Position position) const {
  return position.index >= get_base().index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

bool Log::is_consistent_with(Position position) const {
  return position.index < get_base().index ? position.term <= get_base().term : contains(position);
}

uint64_t Log::get_configuration_index(uint64_t index) const {
  const auto next = configuration_indexes_.upper_bound(index);
  return next == configuration_indexes_.begin() ? get_base().index : *std::prev(next);
}

const Configuration& Log::get_configuration(uint64_t index) const {
  const uint64_t source_index = get_configuration_index(index);
  return source_index == get_base().index ? base_.configuration()
                                          : get_entry(source_index).configuration();
}

pb::LogBase Log::make_base(uint64_t index) const {
  pb::LogBase base;
  *base.mutable_position() = encode_position(get_position(index));
  *base.mutable_configuration() = get_configuration(index);
  return base;
}

void Log::append(pb::LogEntry entry) {
  if (entry.has_configuration()) configuration_indexes_.insert(get_last_index() + 1);
  entries_.push_back(std::move(entry));
  are_entries_changed_ = true;
}

void Log::truncate_from(uint64_t index) {
  CHECK(index > get_base().index && index <= get_last_index() + 1);
  entries_.resize(index - get_base().index - 1);
  configuration_indexes_.erase(configuration_indexes_.lower_bound(index),
                               configuration_indexes_.end());
  durable_index_ = std::min(durable_index_, index - 1);
  written_index_ = std::min(written_index_, index - 1);
  are_entries_changed_ = true;
}

void Log::advance_base(pb::LogBase base) {
  const Position position = decode_position(base.position());
  if (position.index <= get_base().index) return;
  if (contains(position)) {
    entries_.erase(entries_.begin(),
                   entries_.begin() + static_cast<ptrdiff_t>(position.index - get_base().index));
    configuration_indexes_.erase(configuration_indexes_.begin(),
                                 configuration_indexes_.upper_bound(position.index));
  } else {
    truncate_from(get_base().index + 1);
  }
  base_ = std::move(base);
  durable_index_ = std::max(durable_index_, position.index);
  written_index_ = std::max(written_index_, position.index);
  is_base_changed_ = true;
}

pb::LogWrite Log::start_write() {
  pb::LogWrite write;
  if (is_base_changed_) *write.mutable_base() = base_;
  write.set_first_index((is_base_changed_ ? get_base().index : written_index_) + 1);
  for (uint64_t index = write.first_index(); index <= get_last_index(); ++index) {
    *write.add_entries() = get_entry(index);
  }
  written_index_ = get_last_index();
  is_base_changed_ = are_entries_changed_ = false;
  return write;
}

}  // namespace cellfs::raft
