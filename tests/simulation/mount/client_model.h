// A model of a file server with one file, and a client of it with the real Lease and InodeCache.
#pragma once

#include <functional>

#include "client/inode_cache.h"
#include "client/lease.h"
#include "simulation/mount/kernel_model.h"

namespace cellfs::mount::simulation {

inline constexpr Duration kLeaseDuration = 5s;
inline constexpr InodeId kInode{2};

struct ServerModel {
  uint64_t get_version() const { return history.size(); }
  const Records& get_records(uint64_t version) const { return history[version - 1]; }

  std::vector<Records> history = {{}};
  uint64_t epoch = 1;
  std::vector<InodeId> invalidations;  // Of this epoch. Inode 0 is the whole volume.
  uint64_t confirmed_sequence = 0;
  TimePoint lease_end;
  TimePoint recovery_end;
  bool has_callback = false;
  bool refuses_callbacks = false;
  bool is_reachable = true;
  bool is_restored = false;  // The file's incarnation has ended.
};

struct FileVersion {
  uint64_t version = 0;
  uint64_t size = 0;
  TimePoint cache_expiry{};
};

class ClientModel {
 public:
  ClientModel(Scheduler& scheduler, ServerModel& server, std::function<Task<>()> notify_observer)
      : scheduler_(scheduler), server_(server), notify_observer_(std::move(notify_observer)) {}

  std::optional<FileVersion> find_status() {
    const client::CachedInode* inode = volume_.peek_inode(kInode);
    if (inode == nullptr || !inode->has_callback() ||
        scheduler_.get_time() >= lease_.get_expiry()) {
      return std::nullopt;
    }
    return FileVersion{inode->attributes.data_version(), inode->attributes.size(),
                       lease_.get_expiry()};
  }

  // Reads the status, after applying `change` if there is one. Empty after a timeout or a restore.
  Task<std::optional<FileVersion>> call_server(TimePoint deadline = TimePoint::max(),
                                               std::function<void(Records&)> change = {}) {
    if (const auto status = find_status(); status && !change) co_return status;
    const TimePoint start_time = scheduler_.get_time();
    TimePoint send_time;
    do {
      send_time = scheduler_.get_time();
      co_await scheduler_.delay();
      if (send_time >= deadline || server_.is_restored) co_return std::nullopt;
    } while (!server_.is_reachable);
    if (change) change(server_.history.emplace_back(Records(server_.history.back())));
    const pb::LeaseState lease = grant_lease();
    const FileVersion result{server_.get_version(), to_bytes(server_.history.back().size())};
    pb::FileStatus status;
    status.set_has_callback(!server_.refuses_callbacks);
    server_.has_callback |= status.has_callback();
    status.mutable_attributes()->set_inode(std::to_underlying(kInode));
    status.mutable_attributes()->set_version(result.version);
    status.mutable_attributes()->set_data_version(result.version);
    status.mutable_attributes()->set_size(result.size);
    co_await scheduler_.delay();
    if (accept_epoch(lease.callback_epoch())) {
      lease_.apply_grant(lease, send_time);
      cache_.store_status(volume_, status, {start_time, scheduler_.get_time()});
    }
    co_return result;
  }

  void break_callback(InodeId inode) {
    if (!std::exchange(server_.has_callback, false)) return;
    server_.invalidations.push_back(inode);
    scheduler_.spawn(renew_lease());
  }

  // Confirms the applied invalidations, and collects the others.
  Task<> renew_lease() {
    const TimePoint send_time = scheduler_.get_time();
    const pb::RenewLease::Request request = lease_.make_renewal();
    co_await scheduler_.delay();
    if (!server_.is_reachable) co_return;
    if (request.callback_epoch() == server_.epoch) {
      server_.confirmed_sequence =
          std::max(server_.confirmed_sequence, request.confirmed_sequence());
    }
    const pb::LeaseState lease = grant_lease();
    const std::vector<InodeId> invalidations = server_.invalidations;
    co_await scheduler_.delay();
    if (!accept_epoch(lease.callback_epoch())) co_return;
    for (uint64_t sequence = 1; sequence <= invalidations.size(); ++sequence) {
      if (!lease_.start_invalidation(sequence)) continue;
      scheduler_.spawn(
          apply_invalidation(lease.callback_epoch(), sequence, invalidations[sequence - 1]));
    }
    lease_.apply_grant(lease, send_time);
  }

  void evict_inode() { cache_.erase_volume(volume_, scheduler_.get_time()); }

 private:
  pb::LeaseState grant_lease() {
    pb::LeaseState lease;
    lease.set_callback_epoch(server_.epoch);
    lease.set_invalidation_sequence(server_.invalidations.size());
    if (server_.confirmed_sequence == server_.invalidations.size()) {
      lease.set_lease_ms(to_milliseconds(kLeaseDuration));
      server_.lease_end = scheduler_.get_time() + kLeaseDuration;
    }
    return lease;
  }

  bool accept_epoch(uint64_t epoch) {
    const client::Lease::EpochOrder order = lease_.observe_epoch(epoch);
    if (order == client::Lease::EpochOrder::kChanged) {
      volume_.invalidate_all(scheduler_.get_time());
      scheduler_.spawn(notify_observer_());
    }
    return order != client::Lease::EpochOrder::kObsolete;
  }

  Task<> apply_invalidation(uint64_t epoch, uint64_t sequence, InodeId inode) {
    const TimePoint now = scheduler_.get_time();
    inode == kInode ? volume_.invalidate_inode(inode, now) : volume_.invalidate_all(now);
    co_await notify_observer_();
    lease_.finish_invalidation(epoch, sequence);
    co_await renew_lease();
  }

  Scheduler& scheduler_;
  ServerModel& server_;
  const std::function<Task<>()> notify_observer_;
  client::Lease lease_;
  client::InodeCache cache_{kMiB};
  client::CachedVolume volume_;
};

}  // namespace cellfs::mount::simulation
