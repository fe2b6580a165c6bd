#include "fileserver/volumes/labels.h"

#include <sstream>

#include "volume/transaction.h"

namespace cellfs::fileserver {

std::string make_release_label(uint64_t release) {
  return fmt::format("{}{}", kReleaseLabelPrefix, release);
}

std::string make_former_number_label(uint64_t incarnation, uint64_t release) {
  return fmt::format("{}{}:{}", kFormerNumberLabelPrefix, incarnation, release);
}

std::pair<uint64_t, uint64_t> find_former_number(const pb::VolumeMetadata& metadata) {
  std::pair<uint64_t, uint64_t> number;
  for (const auto& [label, snapshot] : list_labels(metadata, kFormerNumberLabelPrefix)) {
    if (snapshot != get_labelled_snapshot(metadata, kFormerReleaseLabel)) continue;
    char separator = 0;
    std::istringstream(label.substr(kFormerNumberLabelPrefix.size())) >> number.first >>
        separator >> number.second;
  }
  return number;
}

std::string make_job_label(uint64_t job_id) { return fmt::format("{}{}", kJobLabelPrefix, job_id); }

bool is_reserved_label(std::string_view label) {
  return !moves_with_volume(label) || label.starts_with(kReleaseLabelPrefix) ||
         label == kStandbyLabel || label.starts_with(kFormerReleaseLabel) ||
         label.starts_with(kHeldLabelPrefix);
}

bool moves_with_volume(std::string_view label) {
  return label != kReceivedLabel && label != kEvictionLabel && !label.starts_with(kJobLabelPrefix);
}

LabelChanges list_labels(const pb::VolumeMetadata& metadata, std::string_view prefix) {
  LabelChanges labels;
  for (const pb::Snapshot& snapshot : metadata.snapshots()) {
    for (const std::string& label : snapshot.labels()) {
      if (label.starts_with(prefix)) labels[label] = SnapshotId{snapshot.id()};
    }
  }
  return labels;
}

std::map<uint64_t, SnapshotId> list_releases(const pb::VolumeMetadata& metadata) {
  std::map<uint64_t, SnapshotId> releases;
  for (const auto& [label, snapshot] : list_labels(metadata, kReleaseLabelPrefix)) {
    releases[std::strtoull(label.c_str() + kReleaseLabelPrefix.size(), nullptr, 10)] = snapshot;
  }
  return releases;
}

uint64_t get_current_release(const pb::VolumeMetadata& metadata) {
  const auto releases = list_releases(metadata);
  return releases.empty() ? 0 : releases.rbegin()->first;
}

SnapshotId get_labelled_snapshot(const pb::VolumeMetadata& metadata, std::string_view label) {
  const pb::Snapshot* snapshot = volume::find_snapshot(metadata, label);
  return SnapshotId{snapshot != nullptr ? snapshot->id() : 0};
}

bool has_labelled_snapshot(const pb::VolumeMetadata& metadata, SnapshotId snapshot) {
  const pb::Snapshot* found = volume::find_snapshot(metadata, snapshot);
  return found != nullptr && !found->labels().empty();
}

Result<> check_name_is_unused(const pb::VolumeMetadata& metadata, std::string_view label) {
  const auto name = find_visible_name(label);
  for (const auto& [other, snapshot] : list_labels(metadata)) {
    if (other == label || (name && find_visible_name(other) == name))
      return make_error(ErrorCode::kExists, "snapshot '{}' already exists", name.value_or(label));
  }
  return {};
}

Result<> apply_label_changes(volume::Transaction& transaction, const LabelChanges& changes) {
  // Additions come first, so that a snapshot whose label is exchanged always has one.
  for (const auto& [label, snapshot] : changes) {
    if (snapshot != SnapshotId{}) TRY(transaction.set_label(label, snapshot));
  }
  for (const auto& [label, snapshot] : changes) {
    if (snapshot == SnapshotId{}) transaction.remove_label(label);
  }
  return {};
}

void remove_release_labels(volume::Transaction& transaction) {
  for (const auto& [release, snapshot] : list_releases(transaction.get_metadata())) {
    transaction.remove_label(make_release_label(release));
  }
}

}  // namespace cellfs::fileserver
