// Random operations, snapshots, streams, cleaning and reopening, compared with the model.
#include "unit/volume/model.h"

#include "store/cursor.h"
#include "unit/volume/volume_fixture.h"
#include "volume/change_set.h"
#include "volume/mirrored_commit.h"

namespace cellfs::volume {
namespace {

void expect_equal_contents(const Reader& reader, const Model& model) {
  for (uint64_t number = 1; number < model.next_inode + 50; ++number) {
    const InodeId id{number};
    SCOPED_TRACE(number);
    if (!model.files.contains(id)) {
      ASSERT_EQ(get_error_code(reader.get_inode(id)), ErrorCode::kStale);
      continue;
    }
    const Model::File& expected = model.files.at(id);
    const InodePtr inode = get_value(reader.get_inode(id));
    Model::File actual;
    if (expected.is_directory) {
      for (const Entry& entry : list_whole_directory(reader, id)) {
        ASSERT_TRUE(actual.entries.empty() || actual.entries.rbegin()->first < entry.name);
        actual.entries[entry.name] =
            InodeId{get_value(reader.lookup(id, entry.name)).child->attributes().inode()};
      }
    } else {
      actual.data = get_value(read_whole_file(reader, id));
    }
    for (const auto& attribute : inode->extended_attributes())
      actual.extended_attributes[attribute.name()] = attribute.value();
    ASSERT_EQ(actual.entries, expected.entries);
    ASSERT_TRUE(actual.data == expected.data);
    ASSERT_EQ(actual.extended_attributes, expected.extended_attributes);
    ASSERT_EQ(inode->attributes().link_count(), model.count_links(id));
  }
}

class ModelTest : public VolumeFixture, public ::testing::WithParamInterface<int> {
 protected:
  struct Snapshot {
    SnapshotId id{};
    Model model;
  };

  uint64_t choose_below(uint64_t limit) { return random_() % limit; }
  uint64_t choose_size() { return choose_below(uint64_t{1} << (4 + choose_below(17))); }

  // Prefers low numbers, so that some files and directories grow large.
  std::optional<InodeId> choose_inode(bool is_directory) {
    std::vector<InodeId> candidates;
    for (const auto& [id, file] : model_.files) {
      if (file.is_directory == is_directory) candidates.push_back(id);
    }
    if (candidates.empty()) return std::nullopt;
    return candidates[choose_below(candidates.size()) >> choose_below(8)];
  }

  // Long names split the nodes of a directory early.
  std::string choose_name(InodeId directory, int existing_percent) {
    const auto& entries = model_.files[directory].entries;
    if (!entries.empty() && std::cmp_less(choose_below(100), existing_percent)) {
      return std::next(entries.begin(), static_cast<long>(choose_below(entries.size())))->first;
    }
    return std::to_string(choose_below(1000)) + std::string(choose_below(4) == 0 ? 0 : 250, 'n');
  }

  // Does not wait for the sync, so that later operations build on pending ones.
  void submit(Model::Outcome expected, TransactionHook body) {
    volume_->mutate(
        {.body = [body = std::move(body)](Transaction& transaction) -> Result<std::string> {
           TRY(body(transaction));
           return {};
         },
         .on_done =
             [expected](const Result<Commit>& commit) {
               EXPECT_EQ(get_error_code(commit), expected);
             }});
  }

  void change_names() {
    const InodeId directory = *choose_inode(true);
    const bool is_directory = choose_below(5) == 0;
    const bool keeps_orphan = choose_below(8) == 0;
    const uint64_t choice = choose_below(10);
    const std::string name = choose_name(directory, choice < 5 ? 5 : 95);
    if (choice < 4) {
      submit(model_.create_inode(directory, name, is_directory),
             [=](Transaction& transaction) -> Result<> {
               TRY(transaction.create_inode(
                   directory, name,
                   {.type = is_directory ? pb::FILE_TYPE_DIRECTORY : pb::FILE_TYPE_REGULAR}));
               return {};
             });
    } else if (choice < 5) {
      const InodeId inode = choose_inode(is_directory).value_or(kRootInode);
      submit(model_.link_inode(inode, directory, name), [=](Transaction& transaction) {
        return transaction.link_inode(inode, directory, name);
      });
    } else if (choice < 8) {
      submit(model_.remove_entry(directory, name, is_directory, keeps_orphan),
             [=](Transaction& transaction) {
               return transaction.remove_entry(directory, name, is_directory, keeps_orphan);
             });
    } else {
      const InodeId target = *choose_inode(true);
      const std::string target_name = choose_name(target, 50);
      const auto mode = static_cast<pb::RenameMode>(choose_below(3));
      submit(model_.rename_entry({directory, name, target, target_name, mode, keeps_orphan}),
             [=](Transaction& transaction) {
               return transaction.rename_entry(
                   {directory, name, target, target_name, mode, keeps_orphan});
             });
    }
  }

  void change_file(InodeId inode) {
    Model::File& file = model_.files[inode];
    const uint64_t offset =
        choose_below(2) == 0 ? choose_size() : choose_below(file.data.size() + 1);
    const uint64_t length = choose_size() + 1;
    const uint64_t choice = choose_below(12);
    if (choice < 7) {
      const std::string data = make_random_data(length);
      file.data.resize(std::max(file.data.size(), offset + length));
      file.data.replace(offset, length, data);
      submit({},
             [=](Transaction& transaction) { return transaction.write_file(inode, offset, data); });
    } else if (choice < 9) {
      if (offset < file.data.size())
        std::fill_n(&file.data[offset], std::min(length, file.data.size() - offset), '\0');
      submit({}, [=](Transaction& transaction) {
        return transaction.punch_hole(inode, offset, length);
      });
    } else if (choice < 10) {
      file.data.resize(offset);
      pb::AttributeChanges changes;
      changes.set_size(offset);
      submit({},
             [=](Transaction& transaction) { return transaction.set_attributes(inode, changes); });
    } else if (model_.count_links(inode) == 0) {
      model_.files.erase(inode);
      submit({}, [=](Transaction& transaction) { return transaction.delete_orphan(inode); });
    } else {
      const std::string name = fmt::format("user.{}", choose_below(4));
      std::optional<std::string> value;
      if (file.extended_attributes.erase(name) == 0)
        value = file.extended_attributes[name] = make_random_data(length % 50);
      submit({}, [=](Transaction& transaction) {
        return transaction.set_extended_attribute(inode, name, value);
      });
    }
  }

  void change_contents(std::optional<InodeId> file) {
    if (file && choose_below(2) == 0) return change_file(*file);
    change_names();
  }

  // Sometimes stages the stream twice, or across a restart, before it is published.
  void release() {
    const Snapshot next{create_snapshot("next"), model_};
    const Records records = read_difference(*volume_, released_.id, next.id);
    if (choose_below(2) == 0) {
      ASSERT_OK(stage_records(get_replica(), records));
      if (choose_below(2) == 0) ASSERT_OK(discard_staged(*get_replica()));
      expect_equal_contents(get_replica()->get_reader(ReadMode::kBlocking), released_.model);
    }
    ASSERT_OK(stage_records(get_replica(), records));
    if (choose_below(4) == 0) reopen_partition();
    publish_with_label(*get_replica(), "release");
    released_ = {create_snapshot("release"), model_};
    expect_equal_contents(get_replica()->get_reader(ReadMode::kBlocking, next.id), model_);
    EXPECT_EQ(get_replica()->get_info().usage, volume_->get_info().usage);
  }

  void run_maintenance() {
    const std::string label = std::to_string(choose_below(4));
    const uint64_t choice = choose_below(10);
    if (choice < 4) {
      snapshots_[label] = {create_snapshot(label), model_};
    } else if (choice < 5) {
      remove_label(label);
      snapshots_.erase(label);
    } else if (choice < 7) {
      release();
    } else if (choice < 9) {
      ASSERT_OK(volume_->mutate_and_wait({}));
      ASSERT_OK(partition_->reclaim_space());
      verify_live_bytes();
    } else {
      reopen_partition();
    }
  }

  // Such a version can outlast its blobs' owner, since a collection takes several commits.
  static bool awaits_collection(const pb::VolumeMetadata& metadata, const pb::Node& node,
                                Epoch death_epoch) {
    return !metadata.deleted_snapshot_ids().empty() && death_epoch != kLiveEpoch &&
           std::ranges::none_of(metadata.snapshots(), [&](const pb::Snapshot& snapshot) {
             return node.birth_epoch() <= snapshot.id() && snapshot.id() < death_epoch;
           });
  }

  // Each referenced blob has exactly one owner, and the store counts exactly those blobs.
  void verify_live_bytes() {
    const std::lock_guard lock(volume_->get_state().get_context().history_mutex);
    std::map<store::BlobPointer, int> owner_counts;
    std::shared_ptr<const pb::VolumeMetadata> metadata;
    const auto count_owners = [&](const store::KeyValue& entry) -> Result<> {
      TRY_ASSIGN(const NodePtr node, parse_node(entry.value));
      for (const auto& blob : get_owned_blobs(node.get())) ++owner_counts[blob];
      if (awaits_collection(*metadata, *node, parse_node_key(entry.key).death_epoch)) return {};
      for (const auto& blob : get_blobs(get_extents(node.get()))) owner_counts.try_emplace(blob);
      return {};
    };
    for (const VolumePtr& volume : partition_->list_volumes()) {
      const VolumeState& state = volume->get_state();
      metadata = volume->get_info().metadata;
      ASSERT_OK(store::for_each_key(state.get_store().get_index(),
                                    make_volume_range(state.get_id(), VolumeKeyspace::kNodes),
                                    count_owners));
    }
    uint64_t live_bytes = 0;
    for (const auto& [blob, owner_count] : owner_counts) {
      ASSERT_EQ(owner_count, 1);
      live_bytes += blob.size + sizeof(store::BlobDescription);
    }
    EXPECT_EQ(partition_->get_space_usage().live_bytes, live_bytes);
  }

  void verify_everything() {
    expect_healthy(*volume_);
    expect_equal_contents(get_reader(), model_);
    for (const auto& [label, snapshot] : snapshots_)
      expect_equal_contents(get_reader(snapshot.id), snapshot.model);
  }

  VolumePtr get_replica() const { return find_volume(kVolumeId, /*is_replica=*/true); }

  Model model_;
  std::map<std::string, Snapshot> snapshots_;
  Snapshot released_{.model = {.files = {}}};
};

TEST_P(ModelTest, MatchesModel) {
  random_.seed(GetParam());
  if (GetParam() % 2 == 1) options_.cache_bytes = kMiB;  // Nearly every read misses.
  options_.checkpoint_interval = 50ms;
  reopen_partition();
  ASSERT_OK(create_empty_volume(kVolumeId, /*is_replica=*/true)->mutate_and_wait({}));

  for (int step = 1; step <= 2000 && !HasFailure(); ++step) {
    const std::optional<InodeId> file = choose_inode(false);
    choose_below(50) == 0 ? run_maintenance() : change_contents(file);
    if (step % 400 == 0) verify_everything();
  }

  mutate([&](Transaction& transaction) -> Result<> {
    transaction.remove_volume(*get_replica());
    transaction.remove_volume(*volume_);
    return {};
  });
  ASSERT_OK(partition_->reclaim_space());
  EXPECT_EQ(partition_->get_space_usage().live_bytes, 0);
  EXPECT_LT(partition_->get_space_usage().segment_bytes, 64 * kKiB);
  reopen_partition();
  EXPECT_TRUE(partition_->list_volumes().empty());
}

class MirrorTest : public ModelTest {
 protected:
  // Catches up from the snapshot labelled "base", if there is one.
  void attach_standby() {
    const SnapshotId next = create_snapshot("next");
    Receiver receiver(standby_);
    ASSERT_OK(receiver.stage_reversal(base_));
    for (const pb::StreamRecord& record : read_difference(*volume_, base_, next))
      ASSERT_OK(receiver.add_record(record));
    ASSERT_OK(receiver.seal());
    publish_with_label(*standby_, "next");
    base_ = create_snapshot("base");
    mirror_ = std::make_shared<CommitMirror>([] {});
    mutate([&](Transaction& transaction) { return attach_mirror(transaction, mirror_); });
  }

  void ship_commits() {
    ASSERT_OK(volume_->mutate_and_wait({}));
    const auto [first_sequence, records] = mirror_->copy_backlog(SIZE_MAX);
    const std::vector<std::string_view> commits(records.begin(), records.end());
    for (std::span<const std::string_view> rest = commits; !rest.empty();) {
      const size_t run_length =
          std::min<size_t>(rest.size(), 1 + choose_below(3) * choose_below(50));
      ASSERT_OK(standby_->mutate_and_wait([&](Transaction& transaction) -> Result<> {
        TRY_ASSIGN(const size_t count, apply_commits(transaction, rest.first(run_length)));
        rest = rest.subspan(count);
        return {};
      }));
    }
    mirror_->confirm_commits(first_sequence + records.size() - 1);
    ASSERT_FALSE(mirror_->has_failed());
  }

  void delete_other_snapshots() {
    const auto metadata = volume_->get_info().metadata;
    for (const pb::Snapshot& snapshot : metadata->snapshots()) {
      if (SnapshotId{snapshot.id()} == base_) continue;
      for (const std::string& label : snapshot.labels()) remove_label(label);
    }
  }

  // The old primary has changes and snapshots that the standby never got.
  void fail_over() {
    const Model shipped_model = model_;
    for (int step = 0; step < 30; ++step) {
      change_contents(choose_inode(false));
      if (step % 10 == 0) create_snapshot("0");
    }
    mirror_->detach(/*is_acknowledgeable=*/true);
    delete_other_snapshots();
    ASSERT_OK(partition_->reclaim_space());
    if (choose_below(2) == 0) {
      ASSERT_OK(revert_to_snapshot(*volume_, base_));
    } else {
      create_snapshot("kept");
    }
    std::swap(volume_, standby_);
    model_ = shipped_model;
    delete_other_snapshots();
    snapshots_.clear();
    mutate([](Transaction& transaction) {
      transaction.raise_epoch(transaction.get_metadata().epoch() + 100);
      return Result<>{};
    });
    mutate([](Transaction& transaction) { return transaction.set_attributes(kRootInode, {}); });
    attach_standby();
  }

  VolumePtr standby_ = create_empty_volume(kVolumeId, /*is_replica=*/false);
  std::shared_ptr<CommitMirror> mirror_;
  SnapshotId base_{};
};

TEST_P(MirrorTest, StandbyMatchesModelAcrossFailovers) {
  random_.seed(GetParam());
  attach_standby();
  for (int step = 1; step <= 1000 && !HasFailure(); ++step) {
    change_contents(choose_inode(false));
    if (const std::string label = std::to_string(choose_below(40)); label == "0" || label == "1")
      snapshots_[label] = {create_snapshot(label), model_};
    if (step % 200 != 0) continue;
    ship_commits();
    std::swap(volume_, standby_);
    verify_everything();
    std::swap(volume_, standby_);
    fail_over();
    verify_live_bytes();
  }
}

using HiddenPageMirrorTest = MirrorTest;

TEST_F(HiddenPageMirrorTest, StandbyErasesPagesThatThePrimaryOnlyHides) {
  constexpr uint64_t kPageCount = 700;
  const InodeId file = create_file("sparse");
  mutate([&](Transaction& transaction) -> Result<> {
    for (uint64_t page = 0; page <= kPageCount; ++page)
      TRY(transaction.write_file(file, page * kPageBytes, "x"));
    return {};
  });
  attach_standby();
  mutate([&](Transaction& transaction) {
    return transaction.punch_hole(file, 1, kPageCount * kPageBytes - 100);
  });
  // Only the attachment and the hole, without the erasure that follows in the background.
  const auto records = mirror_->copy_backlog(SIZE_MAX).second;
  for (const std::string& record : records) {
    pb::MirroredCommit commit;
    ASSERT_TRUE(commit.ParseFromString(record));
    ASSERT_OK(standby_->mutate_and_wait(
        [&](Transaction& transaction) { return apply_commit(transaction, commit); }));
    if (!commit.changes().empty()) break;
  }
  const InodePtr inode = get_value(standby_->get_reader(ReadMode::kBlocking).get_inode(file));
  EXPECT_EQ(inode->attributes().allocated_bytes(), 2);
}

// Each seed truncates, punches, writes and snapshots a file whose erasure takes several steps.
class ErasureMirrorTest : public MirrorTest {
 protected:
  static constexpr uint64_t kPageCount = 2500;

  void fill_pages(uint64_t begin, uint64_t end) {
    const char byte = static_cast<char>('a' + choose_below(26));
    mutate([&](Transaction& transaction) -> Result<> {
      for (uint64_t page = begin; page < end; ++page)
        TRY(transaction.write_file(file_, page * kPageBytes, {&byte, 1}));
      return {};
    });
    for (uint64_t page = begin; page < end; ++page) bytes_[page] = byte;
  }

  // Returns the most bytes that a commit of the standby has logged.
  uint64_t ship_and_measure(bool drops_steps) {
    EXPECT_OK(volume_->mutate_and_wait({}));
    const auto [first_sequence, records] = mirror_->copy_backlog(SIZE_MAX);
    uint64_t max_bytes = 0;
    std::swap(volume_, standby_);
    for (const std::string& record : records) {
      pb::MirroredCommit commit;
      EXPECT_TRUE(commit.ParseFromString(record));
      if (drops_steps) commit.clear_erased_pages();
      const auto apply = [&](Transaction& transaction) {
        return apply_commit(transaction, commit);
      };
      max_bytes = std::max(max_bytes, get_value(mutate_as(PrincipalId{1}, apply)).logged_bytes);
    }
    std::swap(volume_, standby_);
    mirror_->confirm_commits(first_sequence + records.size() - 1);
    return max_bytes;
  }

  void expect_pages(const Volume& volume) const {
    const Reader reader = volume.get_reader(ReadMode::kBlocking);
    EXPECT_EQ(get_value(reader.get_inode(file_))->attributes().allocated_bytes(),
              kPageCount - std::ranges::count(bytes_, '\0'));
    std::string actual(kPageCount, '\0');
    for (uint64_t page = 0; page < kPageCount; ++page) {
      std::string data;
      get_value(reader.read_file(file_, page * kPageBytes, 1, data));
      if (!data.empty()) actual[page] = data[0];
    }
    EXPECT_TRUE(actual == bytes_);
  }

  InodeId file_ = create_file("sparse");
  std::string bytes_ = std::string(kPageCount, '\0');  // The first of each page.
};

TEST_P(ErasureMirrorTest, StandbyFollowsInBoundedCommitsAndSurvivesMissedSteps) {
  random_.seed(GetParam());
  const bool drops_steps = GetParam() % 2 == 1;
  fill_pages(0, kPageCount);
  attach_standby();
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    const uint64_t begin = choose_below(300);
    const bool is_truncation = choose_below(2) == 0;
    const uint64_t end = kPageCount - (is_truncation ? 0 : 1 + choose_below(300));
    mutate([&](Transaction& transaction) {
      pb::AttributeChanges changes;
      changes.set_size(begin * kPageBytes);
      return is_truncation
                 ? transaction.set_attributes(file_, changes)
                 : transaction.punch_hole(file_, begin * kPageBytes, (end - begin) * kPageBytes);
    });
    std::fill(&bytes_[begin], &bytes_[end], '\0');
    const uint64_t page = choose_below(kPageCount);
    fill_pages(page, page + 1);
    if (choose_below(2) == 0) create_snapshot("0");
    const uint64_t max_logged_bytes = ship_and_measure(drops_steps);
    // A step logs up to 200 bytes for each page that a snapshot retains.
    if (!drops_steps) EXPECT_LT(max_logged_bytes, 512 * 200);
    expect_pages(*volume_);
    expect_pages(*standby_);
    fill_pages(0, kPageCount);
    ship_and_measure(drops_steps);
    expect_pages(*standby_);
  }
  expect_healthy(*standby_);
}

// A longer run: CELLFS_SEED_COUNT=500.
int get_seed_count() {
  const char* count = std::getenv("CELLFS_SEED_COUNT");
  return count == nullptr ? 4 : std::stoi(count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, ::testing::Range(0, get_seed_count()));
INSTANTIATE_TEST_SUITE_P(Seeds, ErasureMirrorTest, ::testing::Range(0, get_seed_count()));
INSTANTIATE_TEST_SUITE_P(Seeds, MirrorTest, ::testing::Range(0, get_seed_count()));

}  // namespace
}  // namespace cellfs::volume
