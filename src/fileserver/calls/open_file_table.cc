#include "fileserver/calls/open_file_table.h"

#include <algorithm>
#include <atomic>
#include <boost/container/flat_map.hpp>
#include <mutex>
#include <ranges>
#include <set>

#include "fileserver/calls/session_table.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kShardCount = 251;  // A prime, so that strided IDs use every shard.
constexpr Duration kHoldDuration = HoldTable::kHoldDuration;

// A session that uses the volume.
struct Reporter {
  // A client with open files renews its lease, so one whose lease has lapsed is idle or
  // unreachable.
  bool may_have_open_files(TimePoint hold_time) const {
    return session->get_lease_expiry() > hold_time - kHoldDuration;
  }

  // An overflow ends a session's callbacks early, but its client may return with its open files.
  bool is_gone(TimePoint hold_time) const {
    if (!session->is_ended() || may_have_open_files(hold_time)) return false;
    return !session->is_ended_by_overflow() ||
           session->get_lease_expiry() <= hold_time - SessionTable::kIdleTimeout;
  }

  std::shared_ptr<Session> session;
  uint64_t answered_sequence = 0;
  TimePoint next_query_time;
};

struct Orphan {
  uint64_t byte_count = 0;
  uint64_t sequence = 0;  // Of its Removal. 0: the removal is not acknowledged yet.
  TimePoint retention_end;
  bool is_adopted = false;  // See UnheldUsage.
  boost::container::flat_map<SessionKey, TimePoint> hold_expiries;
  std::set<SessionKey> absent_holders;  // Reporters whose hold has lapsed.
};

struct Removal {
  InodeId inode;
  TimePoint time;
};

}  // namespace

struct OpenFileTable::VolumeFiles {
  explicit VolumeFiles(uint64_t first_sequence) : last_sequence(first_sequence) {}

  bool may_have_unknown_holder(InodeId inode, TimePoint hold_time) const {
    return hold_time < grace_end && inode < first_new_inode;
  }

  bool may_be_open(InodeId inode, TimePoint hold_time) const {
    return may_have_unknown_holder(inode, hold_time) ||
           std::ranges::any_of(reporters, [&](const auto& entry) {
             return entry.second.may_have_open_files(hold_time);
           });
  }

  void add_usage(const Orphan& orphan) {
    if (!orphan.hold_expiries.empty()) return;
    unheld_usage.byte_count += orphan.byte_count;
    ++unheld_usage.file_count;
    if (!orphan.is_adopted) return;
    unheld_usage.adopted_byte_count += orphan.byte_count;
    ++unheld_usage.adopted_file_count;
  }

  void subtract_usage(const Orphan& orphan) {
    if (!orphan.hold_expiries.empty()) return;
    unheld_usage.byte_count -= orphan.byte_count;
    --unheld_usage.file_count;
    if (!orphan.is_adopted) return;
    unheld_usage.adopted_byte_count -= orphan.byte_count;
    --unheld_usage.adopted_file_count;
  }

  void edit_orphan(InodeId inode, auto edit) {
    const auto orphan = orphans.find(inode);
    if (orphan == orphans.end()) return;
    subtract_usage(orphan->second);
    edit(orphan->second);
    add_usage(orphan->second);
  }

  void hold_orphan(InodeId inode, const SessionKey& session, TimePoint now) {
    edit_orphan(inode, [&](Orphan& orphan) {
      orphan.hold_expiries[session] = now + kHoldDuration;
      orphan.is_adopted = false;
    });
  }

  Orphan& add_orphan(InodeId inode, uint64_t byte_count) {
    const auto [orphan, is_new] = orphans.try_emplace(inode, Orphan{.byte_count = byte_count});
    if (is_new) add_usage(orphan->second);
    return orphan->second;
  }

  void schedule_query(InodeId inode, TimePoint now) {
    const auto orphan = orphans.find(inode);
    if (orphan == orphans.end()) return;
    unschedule_query(inode, orphan->second);
    orphan->second.sequence = ++last_sequence;
    unanswered_removals.emplace(last_sequence, Removal{inode, now});
  }

  void unschedule_query(InodeId inode, Orphan& orphan) {
    unanswered_removals.erase(std::exchange(orphan.sequence, 0));
    answered_inodes.erase(inode);
  }

  void collect_answers(TimePoint hold_time) {
    if (unanswered_removals.empty()) return;
    uint64_t answered_sequence = last_sequence;
    for (const auto& [key, reporter] : reporters) {
      if (reporter.answered_sequence < answered_sequence &&
          reporter.may_have_open_files(hold_time)) {
        answered_sequence = reporter.answered_sequence;
      }
    }
    for (auto entry = unanswered_removals.begin(); entry != unanswered_removals.end();) {
      const auto [sequence, removal] = *entry++;
      if (sequence > answered_sequence && hold_time < removal.time + kHoldDuration) break;
      if (may_have_unknown_holder(removal.inode, hold_time)) continue;
      answered_inodes.insert(removal.inode);
      unanswered_removals.erase(sequence);
    }
  }

  void make_queries(VolumeId volume, TimePoint now, TimePoint hold_time,
                    std::vector<Query>& queries) {
    if (unanswered_removals.empty()) return;
    for (auto& [key, reporter] : reporters) {
      if (now < reporter.next_query_time || !reporter.may_have_open_files(hold_time)) continue;
      pb::QueryOpenFiles::Request request;
      for (const auto& [sequence, removal] :
           std::ranges::subrange(unanswered_removals.upper_bound(reporter.answered_sequence),
                                 unanswered_removals.end())) {
        if (now < removal.time + kQueryDelay || request.inodes_size() == kMaxQueriedInodeCount)
          break;
        request.add_inodes(std::to_underlying(removal.inode));
        request.set_sequence(sequence);
      }
      if (request.inodes().empty()) continue;
      request.set_volume_id(std::to_underlying(volume));
      // Each removal costs a call for each reporter, so a crowded volume asks in larger batches.
      reporter.next_query_time = now + kQueryInterval * std::min<int>(1 + reporters.size() / 4, 6);
      queries.push_back({reporter.session, std::move(request)});
    }
  }

  void remove_expired_entries(TimePoint now, TimePoint hold_time) {
    if (now < next_sweep_time) return;
    next_sweep_time = now + kQueryInterval;
    std::erase_if(reporters, [&](const auto& entry) { return entry.second.is_gone(hold_time); });
    for (const InodeId inode : answered_inodes) {
      edit_orphan(inode, [&](Orphan& orphan) {
        for (auto hold = orphan.hold_expiries.begin(); hold != orphan.hold_expiries.end();) {
          if (hold->second <= hold_time) orphan.absent_holders.insert(hold->first);
          hold = hold->second <= hold_time ? orphan.hold_expiries.erase(hold) : std::next(hold);
        }
        std::erase_if(orphan.absent_holders,
                      [&](const SessionKey& key) { return !reporters.contains(key); });
      });
    }
  }

  std::map<SessionKey, Reporter> reporters;
  TimePoint grace_end;
  InodeId first_new_inode{};  // Since the grace period started. Inode numbers only rise.
  std::multiset<InodeId> deletions;

  std::map<InodeId, Orphan> orphans;
  // An orphan whose removal is acknowledged is in one of these two.
  std::map<uint64_t, Removal> unanswered_removals;  // By sequence.
  std::set<InodeId> answered_inodes;
  uint64_t last_sequence;
  UnheldUsage unheld_usage;
  TimePoint next_sweep_time;
};

struct alignas(64) OpenFileTable::Shard {
  std::mutex mutex;
  std::map<VolumeId, VolumeFiles> volumes;
  std::atomic<size_t> deletion_count = 0;  // Spares most reads the mutex.
};

OpenFileTable::OpenFileTable(uint64_t first_sequence, const PauseHistory& pauses)
    : first_sequence_(first_sequence), pauses_(pauses), shards_(kShardCount) {}

OpenFileTable::~OpenFileTable() = default;

TimePoint OpenFileTable::get_hold_time(TimePoint now) const {
  return pauses_.subtract_pauses(now, kHoldDuration);
}

OpenFileTable::Shard& OpenFileTable::get_shard(VolumeId volume) {
  return shards_[std::to_underlying(volume) % kShardCount];
}

auto OpenFileTable::access_volume(VolumeId volume, auto function) {
  Shard& shard = get_shard(volume);
  const std::scoped_lock lock(shard.mutex);
  return function(shard.volumes.try_emplace(volume, first_sequence_).first->second);
}

void OpenFileTable::add_session(VolumeId volume, const std::shared_ptr<Session>& session) {
  access_volume(volume,
                [&](VolumeFiles& files) { files.reporters[session->get_key()].session = session; });
  session->mark_reporting_open_files(volume);
}

void OpenFileTable::start_grace_period(VolumeId volume, TimePoint now) {
  access_volume(volume, [&](VolumeFiles& files) {
    files.grace_end = now + kHoldDuration;
    files.first_new_inode = InodeId{UINT64_MAX};
  });
}

void OpenFileTable::record_creation(ObjectKey file) {
  access_volume(file.volume, [&](VolumeFiles& files) {
    files.first_new_inode = std::min(files.first_new_inode, file.inode);
  });
}

bool OpenFileTable::is_in_grace_period(VolumeId volume, TimePoint now) {
  return access_volume(
      volume, [&](const VolumeFiles& files) { return get_hold_time(now) < files.grace_end; });
}

bool OpenFileTable::may_be_open(ObjectKey file, TimePoint now) {
  return access_volume(file.volume, [&](const VolumeFiles& files) {
    return files.may_be_open(file.inode, get_hold_time(now));
  });
}

bool OpenFileTable::begin_deletion(ObjectKey file, TimePoint now) {
  return access_volume(file.volume, [&](VolumeFiles& files) {
    // Counted first: a session that renews its lease after the check must take the mutex.
    std::atomic<size_t>& deletion_count = get_shard(file.volume).deletion_count;
    ++deletion_count;
    if (files.may_be_open(file.inode, get_hold_time(now))) {
      --deletion_count;
      return false;
    }
    files.deletions.insert(file.inode);
    return true;
  });
}

void OpenFileTable::end_deletion(ObjectKey file) {
  access_volume(file.volume, [&](VolumeFiles& files) {
    files.deletions.erase(files.deletions.find(file.inode));
    --get_shard(file.volume).deletion_count;
  });
}

bool OpenFileTable::is_being_deleted(ObjectKey file) {
  return get_shard(file.volume).deletion_count > 0 &&
         access_volume(file.volume, [&](const VolumeFiles& files) {
           return files.deletions.contains(file.inode);
         });
}

void OpenFileTable::add_orphan(ObjectKey file, uint64_t byte_count) {
  access_volume(file.volume, [&](VolumeFiles& files) {
    files.unschedule_query(file.inode, files.add_orphan(file.inode, byte_count));
  });
}

void OpenFileTable::schedule_query(ObjectKey file, TimePoint now) {
  access_volume(file.volume, [&](VolumeFiles& files) { files.schedule_query(file.inode, now); });
}

void OpenFileTable::adopt_orphan(ObjectKey file, uint64_t byte_count, TimePoint now) {
  access_volume(file.volume, [&](VolumeFiles& files) {
    if (files.orphans.contains(file.inode)) return;
    files.add_orphan(file.inode, byte_count).retention_end = now + kHoldDuration;
    files.edit_orphan(file.inode, [](Orphan& orphan) { orphan.is_adopted = true; });
    files.schedule_query(file.inode, now);
  });
}

void OpenFileTable::hold_orphan(ObjectKey file, const SessionKey& session, TimePoint now) {
  access_volume(file.volume,
                [&](VolumeFiles& files) { files.hold_orphan(file.inode, session, now); });
}

void OpenFileTable::apply_report(VolumeId volume, const SessionKey& session,
                                 const pb::RenewHolds::Request& report, TimePoint now) {
  access_volume(volume, [&](VolumeFiles& files) {
    // A file that was closed and opened again is in both lists.
    for (const uint64_t inode : report.closed_orphans()) {
      files.edit_orphan(InodeId{inode}, [&](Orphan& orphan) {
        orphan.hold_expiries.erase(session);
        orphan.absent_holders.erase(session);
      });
    }
    for (const uint64_t inode : report.open_orphans())
      files.hold_orphan(InodeId{inode}, session, now);
    // Any other sequence answers another process.
    const uint64_t sequence = report.answered_sequence();
    const auto reporter = files.reporters.find(session);
    if (reporter != files.reporters.end() && sequence > first_sequence_ &&
        sequence <= files.last_sequence) {
      reporter->second.answered_sequence = std::max(reporter->second.answered_sequence, sequence);
    }
  });
}

bool OpenFileTable::may_hold_orphan(ObjectKey file, const SessionKey& session, TimePoint now) {
  return access_volume(file.volume, [&](const VolumeFiles& files) {
    const auto orphan = files.orphans.find(file.inode);
    if (orphan == files.orphans.end()) return get_hold_time(now) < files.grace_end;
    return get_hold_time(now) < orphan->second.retention_end ||
           orphan->second.hold_expiries.contains(session);
  });
}

std::vector<OpenFileTable::Query> OpenFileTable::advance_time(TimePoint now) {
  const TimePoint hold_time = get_hold_time(now);
  std::vector<Query> queries;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    for (auto& [volume, files] : shard.volumes) {
      files.collect_answers(hold_time);
      files.make_queries(volume, now, hold_time, queries);
      files.remove_expired_entries(now, hold_time);
    }
  }
  return queries;
}

std::map<VolumeId, std::vector<InodeId>> OpenFileTable::list_closed_orphans(TimePoint now) {
  std::map<VolumeId, std::vector<InodeId>> inodes_by_volume;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    for (const auto& [volume, files] : shard.volumes) {
      for (const InodeId inode : files.answered_inodes) {
        const Orphan& orphan = files.orphans.at(inode);
        if (orphan.hold_expiries.empty() && orphan.absent_holders.empty() &&
            get_hold_time(now) >= orphan.retention_end) {
          inodes_by_volume[volume].push_back(inode);
        }
      }
    }
  }
  return inodes_by_volume;
}

OpenFileTable::UnheldUsage OpenFileTable::get_unheld_usage(VolumeId volume) {
  return access_volume(volume, [](const VolumeFiles& files) { return files.unheld_usage; });
}

void OpenFileTable::forget_absent_holders(VolumeId volume) {
  access_volume(volume, [](VolumeFiles& files) {
    for (const InodeId inode : files.answered_inodes)
      files.orphans.at(inode).absent_holders.clear();
  });
}

void OpenFileTable::forget_orphans(VolumeId volume, std::span<const InodeId> inodes) {
  access_volume(volume, [&](VolumeFiles& files) {
    for (const InodeId inode : inodes) {
      if (const auto orphan = files.orphans.extract(inode)) {
        files.subtract_usage(orphan.mapped());
        files.unschedule_query(inode, orphan.mapped());
      }
    }
  });
}

void OpenFileTable::forget_volume(VolumeId volume) {
  access_volume(volume, [](VolumeFiles& files) {
    files.orphans.clear();
    files.unanswered_removals.clear();
    files.answered_inodes.clear();
    files.unheld_usage = {};
  });
}

}  // namespace cellfs::fileserver
