// A partition in a temporary directory, with one volume.
#pragma once

#include <random>

#include "support/testing.h"
#include "volume/check.h"
#include "volume/partition.h"
#include "volume/receiver.h"

namespace cellfs::volume {

using Records = std::vector<pb::StreamRecord>;

class VolumeFixture : public ::testing::Test {
 protected:
  static constexpr uint64_t kVolumeId = 7;

  VolumeFixture();

  void close_partition();
  void open_partition();
  void reopen_partition();
  VolumePtr find_volume(uint64_t id, bool is_replica = false) const;
  VolumePtr create_empty_volume(uint64_t id, bool is_replica);
  VolumePtr create_volume(uint64_t id);

  Result<Commit> mutate_as(PrincipalId user, const TransactionHook& body) const;

  // These act on volume_, and throw on failure.
  void mutate(const TransactionHook& body);
  InodeId create_file(std::string_view name, std::string_view data = {},
                      InodeId directory = kRootInode);
  InodeId create_directory(std::string_view name, InodeId directory = kRootInode);
  void write_file(InodeId file, uint64_t offset, std::string_view data);
  void remove_file(std::string_view name);
  SnapshotId create_snapshot(std::string_view label);
  void remove_label(std::string_view label);
  InodeId resolve_path(const Path& path) const;  // 0 if it does not exist.
  Reader get_reader(SnapshotId snapshot = kLiveView) const {
    return volume_->get_reader(ReadMode::kBlocking, snapshot);
  }

  std::string make_random_data(size_t size);

  TemporaryDirectory directory_;
  PartitionOptions options_{.directory = directory_.get_path() / "partition",
                            .cache_bytes = 256 * kMiB,
                            .segment_bytes = kMiB};
  std::unique_ptr<Partition> partition_;
  VolumePtr volume_;
  std::mt19937_64 random_{1};
};

Result<std::string> read_whole_file(const Reader& reader, InodeId file);
std::vector<Entry> list_whole_directory(const Reader& reader, InodeId directory);
Records read_difference(const Volume& volume, SnapshotId base, SnapshotId snapshot);
Result<> stage_records(const VolumePtr& volume, const Records& records);  // And seals them.
void publish_with_label(const Volume& volume, std::string_view label);
// Expects that a check with a scrub finds nothing.
void expect_healthy(const Volume& volume);

}  // namespace cellfs::volume
