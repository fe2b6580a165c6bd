// Releases one volume to three copies with lagging entries, crashes, cancellations and wiped
// copies. jobs/plan.h and ReleaseQuorum decide; this file supplies the disks and the database.
#include <random>

#include "fileserver/jobs/plan.h"
#include "fileserver/jobs/release_quorum.h"
#include "support/simulation.h"
#include "support/testing.h"

namespace cellfs::fileserver {
namespace {

struct Holder {
  LocalCopyStatus get_status() const {
    auto metadata = std::make_shared<pb::VolumeMetadata>();
    metadata->mutable_volume()->set_is_replica(name != "source");
    std::map<SnapshotId, pb::Snapshot> snapshots;
    for (const auto& [label, id] : labels) snapshots[id].add_labels(label);
    for (auto& [id, snapshot] : snapshots) {
      snapshot.set_id(std::to_underlying(id));
      *metadata->add_snapshots() = snapshot;
    }
    if (sealed != SnapshotId{}) {
      metadata->mutable_staging()->set_is_sealed(true);
      metadata->mutable_staging()->mutable_snapshot()->set_id(std::to_underlying(sealed));
    }
    return {.metadata = metadata};
  }

  bool holds_snapshot(SnapshotId id) const {
    return sealed == id || std::ranges::count(labels, id, &LabelChanges::value_type::second) > 0;
  }

  std::string name;
  LabelChanges labels;
  SnapshotId sealed{};
  size_t entry_index = 0;
  bool is_pending = false;  // It has not answered the current StageRelease.
};

class ReleaseSimulation {
 public:
  explicit ReleaseSimulation(uint64_t seed) : random_(seed), wipes_disks_(seed % 2 == 1) {
    history_.emplace_back().set_server(source_.name);
    for (const Holder& copy : copies_) history_.back().add_replicas()->set_server(copy.name);
  }

  void run() {
    for (int step = 0; step < 1000; ++step) {
      run_random_action(copies_[random_() % copies_.size()]);
      check_holders();
    }
    for (int round = 0; round < 20; ++round) {
      source_.entry_index = history_.size() - 1;
      run_source_step();
      for (Holder& copy : copies_) {
        copy.entry_index = history_.size() - 1;
        stage_release(copy);
        run_replica_step(copy);
      }
    }
    EXPECT_FALSE(history_.back().has_job());
    EXPECT_GT(history_.back().release(), 0);
    for (const Holder& holder : {source_, copies_[0], copies_[1], copies_[2]}) {
      EXPECT_EQ(get_current_release(*holder.get_status().metadata), history_.back().release());
      EXPECT_LE(holder.labels.size(), kRetainedReleaseCount);
      EXPECT_EQ(holder.sealed, SnapshotId{});
    }
  }

 private:
  void check_holders() const {
    if (history_.back().release() == 0) return;
    const SnapshotId released{history_.back().release_snapshot_id()};
    EXPECT_TRUE(source_.holds_snapshot(released));
    EXPECT_TRUE(wipes_disks_ || std::ranges::any_of(copies_, [&](const Holder& copy) {
                  return copy.holds_snapshot(released);
                }));
    for (const auto& [label, snapshot] : source_.labels) {
      if (label.starts_with(kReleaseLabelPrefix)) EXPECT_EQ(committed_.at(label), snapshot);
    }
  }

  void run_random_action(Holder& copy) {
    const uint64_t choice = random_() % 100;
    now_ += 50ms;
    if (choice < 20) {
      run_source_step();
    } else if (choice < 40) {
      run_replica_step(copy);
    } else if (choice < 55) {
      stage_release(copy);
    } else if (choice < 85) {
      Holder& follower = choice < 70 ? source_ : copy;
      follower.entry_index =
          std::min(follower.entry_index + 1 + random_() % 3, history_.size() - 1);
    } else if (choice < 97) {
      submit_command(/*cancels=*/choice == 96);
    } else if (choice == 97) {
      quorum_.reset();
      source_.entry_index = history_.size() - 1;
    } else {
      // After a restart, a copy follows any member, however far that lags.
      if (wipes_disks_) copy = {.name = copy.name, .is_pending = copy.is_pending};
      copy.entry_index = random_() % history_.size();
    }
  }

  void submit_command(bool cancels) {
    pb::VolumeEntry entry = history_.back();
    if (entry.has_job() != cancels) return;
    if (!cancels) entry.mutable_job()->set_id(history_.size());
    entry.mutable_job()->set_kind(pb::JOB_KIND_RELEASE);
    entry.mutable_job()->set_is_cancel_requested(cancels);
    history_.push_back(entry);
  }

  void run_source_step() {
    const pb::VolumeEntry& entry = history_[source_.entry_index];
    const Step step = plan_volume_step(source_.name, &entry, {.read_write = source_.get_status()});
    if (step == Step::kUpdateVolume) return update_labels(source_, entry);
    if (step == Step::kFailJob) return end_job(false);
    if (step != Step::kRelease) return;
    if (!quorum_) {
      source_.labels[make_job_label(entry.job().id())] = SnapshotId{entry.job().id()};
      quorum_.emplace(source_.name, std::vector<std::string>{"a", "b", "c"}, now_);
      for (Holder& copy : copies_) copy.is_pending = true;
    }
    const auto decision = quorum_->get_decision(now_ += 100ms);
    if (decision != ReleaseQuorum::Decision::kWait)
      end_job(decision == ReleaseQuorum::Decision::kCommit);
  }

  void end_job(bool has_succeeded) {
    pb::VolumeEntry entry = history_.back();
    if (has_succeeded) {
      entry.set_release(entry.release() + 1);
      entry.set_release_snapshot_id(entry.job().id());
      committed_[make_release_label(entry.release())] = SnapshotId{entry.job().id()};
    }
    entry.clear_job();
    source_.entry_index = history_.size();
    history_.push_back(entry);
    quorum_.reset();
  }

  // The call carries the committed release, so that staging the next one does not discard it.
  void stage_release(Holder& copy) {
    if (!quorum_ || !std::exchange(copy.is_pending, false)) return;
    const pb::VolumeEntry& entry = history_.back();
    if (entry.release() != 0 && copy.sealed == SnapshotId{entry.release_snapshot_id()}) {
      copy.labels[make_release_label(entry.release())] = copy.sealed;
    }
    copy.sealed = SnapshotId{entry.job().id()};
    quorum_->record_reply(copy.name, {}, now_);
  }

  void run_replica_step(Holder& copy) {
    const auto plan_step = [&] {
      return plan_replica_step(copy.name, &history_[copy.entry_index],
                               {.replica = copy.get_status()});
    };
    if (requires_current_entry(plan_step())) copy.entry_index = history_.size() - 1;
    const Step step = plan_step();
    const pb::VolumeEntry& entry = history_[copy.entry_index];
    const SnapshotId released{entry.release_snapshot_id()};
    if (step == Step::kUpdateReplica) update_labels(copy, entry);
    if (step == Step::kDiscardRelease) copy.sealed = {};
    if (step == Step::kCatchUp && (copy.sealed == released || source_.holds_snapshot(released))) {
      EXPECT_GT(entry.release(), get_current_release(*copy.get_status().metadata));
      copy.labels[make_release_label(entry.release())] = released;
      copy.sealed = {};
    }
  }

  static void update_labels(Holder& holder, const pb::VolumeEntry& entry) {
    for (const auto& [label, snapshot] : plan_label_changes(entry, holder.get_status())) {
      holder.labels[label] = snapshot;
      if (snapshot == SnapshotId{}) holder.labels.erase(label);
    }
  }

  std::mt19937_64 random_;
  bool wipes_disks_;
  TimePoint now_{1h};
  Holder source_{.name = "source"};
  std::array<Holder, 3> copies_{{{.name = "a"}, {.name = "b"}, {.name = "c"}}};
  std::optional<ReleaseQuorum> quorum_;
  std::vector<pb::VolumeEntry> history_;
  LabelChanges committed_;
};

TEST(ReleaseSimulation, CommittedReleasesStayOnTwoServersAndReachEveryCopy) {
  run_seeds(300, [](uint64_t seed) { ReleaseSimulation(seed).run(); });
}

}  // namespace
}  // namespace cellfs::fileserver
