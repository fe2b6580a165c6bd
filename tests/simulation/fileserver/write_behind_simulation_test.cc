// Write-behind under seeded faults: the client's lease, log, overlay and local execution against
// the server's rules for the lease and its holds. The volume itself is a model.
#include <map>
#include <random>

#include "auth/acl.h"
#include "client/write_behind/change_log.h"
#include "client/write_behind/local_execution.h"
#include "client/write_behind/volume_lease.h"
#include "fileserver/calls/hold_table.h"
#include "fileserver/calls/volume_lease.h"
#include "support/simulation.h"

namespace cellfs::fileserver {
namespace {

using client::ChangeLog;
using client::VolumeLease;

constexpr VolumeId kVolume{1};
constexpr ObjectKey kLeaseKey{kVolume, kVolumeLeaseInode};
constexpr int32_t kUser = 7;
constexpr uint64_t kReservedInodeCount = 200;
constexpr Duration kStep = 10ms;
const std::vector<std::string> kNames = {"a", "b", "c", "d"};

// Each must make the simulation fail.
enum class Defect { kNone, kReadsPass, kNoFencing, kNoOrder, kEarlyRelease, kIgnoredExpiry };

struct ModelInode {
  pb::FileType type = pb::FILE_TYPE_DIRECTORY;
  uint32_t link_count = 2;
  uint64_t parent = 1;
  std::string data = {};
  std::map<std::string, uint64_t> entries = {};

  bool operator==(const ModelInode&) const = default;
};

struct ModelVolume : client::StoredState {
  // Returns false where the server would refuse.
  bool apply_change(const pb::LoggedChange& change) {
    if (const auto& create = change.create(); change.has_create()) {
      const uint32_t link_count = create.type() == pb::FILE_TYPE_DIRECTORY ? 2 : 1;
      return add_name(create.directory(), create.name(), change.new_inode()) &&
             inodes
                 .emplace(change.new_inode(),
                          ModelInode{create.type(), link_count, create.directory()})
                 .second;
    }
    if (change.has_remove())
      return remove_name(change.remove().directory(), change.remove().name());
    if (const auto& link = change.link(); change.has_link()) {
      return inodes.contains(link.inode()) &&
             add_name(link.directory(), link.name(), link.inode()) &&
             ++inodes[link.inode()].link_count > 1;
    }
    if (change.has_rename()) return rename_entry(change.rename());
    const auto file =
        inodes.find(change.has_write() ? change.write().inode() : change.set_attributes().inode());
    if (file == inodes.end() || file->second.type != pb::FILE_TYPE_REGULAR) return false;
    std::string& data = file->second.data;
    if (const auto& write = change.write(); change.has_write()) {
      data.resize(std::max<size_t>(data.size(), write.offset() + write.data().size()));
      data.replace(write.offset(), write.data().size(), write.data());
    } else {
      data.resize(change.set_attributes().changes().size());
    }
    return true;
  }

  bool add_name(uint64_t directory, const std::string& name, uint64_t child) {
    return inodes.contains(directory) && inodes[directory].type == pb::FILE_TYPE_DIRECTORY &&
           inodes[directory].entries.emplace(name, child).second;
  }

  bool remove_name(uint64_t directory, const std::string& name) {
    const InodeId child = find_name(InodeId{directory}, name).value_or(InodeId{});
    if (child == InodeId{}) return false;
    ModelInode& inode = inodes.at(std::to_underlying(child));
    if (!inode.entries.empty()) return false;
    inodes[directory].entries.erase(name);
    if (inode.type == pb::FILE_TYPE_DIRECTORY || --inode.link_count == 0)
      inodes.erase(std::to_underlying(child));
    return true;
  }

  bool rename_entry(const pb::RenameFile::Request& rename) {
    const InodeId child =
        find_name(InodeId{rename.source_directory()}, rename.source_name()).value_or(InodeId{});
    if (child == InodeId{}) return false;
    remove_name(rename.target_directory(), rename.target_name());
    inodes[rename.source_directory()].entries.erase(rename.source_name());
    inodes[std::to_underlying(child)].parent = rename.target_directory();
    return add_name(rename.target_directory(), rename.target_name(), std::to_underlying(child));
  }

  std::optional<client::LocalStatus> find_status(InodeId id) override {
    const auto inode = inodes.find(std::to_underlying(id));
    if (inode == inodes.end()) return std::nullopt;
    client::LocalStatus status{.rights = auth::kAllRights};
    status.attributes.set_inode(inode->first);
    status.attributes.set_type(inode->second.type);
    status.attributes.set_owner(kUser);
    status.attributes.set_link_count(inode->second.link_count);
    status.attributes.set_parent(inode->second.parent);
    status.attributes.set_size(inode->second.data.size());
    return status;
  }

  std::optional<InodeId> find_name(InodeId directory, std::string_view name) override {
    const auto inode = inodes.find(std::to_underlying(directory));
    if (inode == inodes.end()) return std::nullopt;
    const auto entry = inode->second.entries.find(std::string(name));
    return InodeId{entry == inode->second.entries.end() ? 0 : entry->second};
  }

  std::shared_ptr<const std::vector<client::DirectoryEntry>> find_listing(InodeId id) override {
    auto entries = std::make_shared<std::vector<client::DirectoryEntry>>();
    for (const auto& [name, child] : inodes.at(std::to_underlying(id)).entries)
      entries->push_back({name, InodeId{child}});
    return entries;
  }

  std::map<uint64_t, ModelInode> inodes = {{1, {}}};
};

struct SimulatedClient {
  SessionKey key;
  VolumeLease lease;
  ChangeLog log;
  client::Overlay overlay;
  client::Allowance allowance;
  uint64_t token = 0;
  uint64_t end_inode = 0;
  uint64_t failed_index = UINT64_MAX;  // Later batches are cancelled.
  int direct_call_count = 0;
  TimePoint activity_end;  // It alternates between bursts of changes and pauses.
  TimePoint pause_end;
  TimePoint outage_end;
  TimePoint lease_loss_time;  // An outage that ends before it explains no loss.

  ModelVolume expected;  // The volume with all changes that have returned.
  uint64_t returned_index = 0;
  uint64_t applied_index = 0;     // By the server.
  bool has_foreign_call = false;  // The server has served another client since the grant.
};

class Simulation {
 public:
  Simulation(uint64_t seed, Defect defect) : random_(seed), defect_(defect) {
    for (size_t index = 0; index < clients_.size(); ++index)
      clients_[index].key = {SessionId{index + 1}, PrincipalId{kUser}};
  }

  // Returns the first violation, or nothing.
  std::string run() {
    const TimePoint fault_end = now_ + 120s;
    for (; now_ < fault_end + 60s && violation_.empty(); now_ += kStep) {
      if (now_ < fault_end) inject_faults();
      while (!events_.empty() && events_.begin()->first <= now_)
        events_.extract(events_.begin()).mapped()();
      for (SimulatedClient& client : clients_) {
        if (now_ < fault_end) run_program(client);
        advance_client(client);
      }
    }
    require(std::ranges::all_of(clients_,
                                [](const SimulatedClient& client) {
                                  return client.lease.is_absent() && client.log.is_empty() &&
                                         client.overlay.is_empty() && client.direct_call_count == 0;
                                }) &&
                record_.holders().empty(),
            "no progress");
    return violation_;
  }

  uint64_t stored_change_count = 0;
  uint64_t loss_count = 0;

 private:
  // Runs on the server. It returns the client's part, or null if the call is parked.
  using Handler = std::function<std::function<void()>()>;

  uint64_t draw(uint64_t bound) { return random_() % bound; }
  void require(bool condition, std::string_view violation) {
    if (!condition && violation_.empty()) violation_ = violation;
  }
  void schedule(std::function<void()> event) {
    events_.emplace(now_ + kStep * (1 + draw(draw(20) == 0 ? 60 : 4)), std::move(event));
  }
  bool is_reachable(const SimulatedClient& client) const {
    return now_ >= std::max(client.outage_end, service_start_);
  }

  void inject_faults() {
    if (draw(3000) == 0) {  // A restart, a move or a failover keeps only the record.
      holds_.emplace();
      service_start_ = now_ + kStep * draw(300);
    }
    for (SimulatedClient& client : clients_) {
      if (now_ < client.outage_end + 10s || draw(1500) != 0) continue;
      const Duration duration = draw(2) == 0 ? kStep * draw(800) : 15s + kStep * draw(2000);
      client.outage_end = now_ + duration;
      if (duration >= 15s) client.lease_loss_time = client.outage_end + 10s;
    }
  }

  // Repeats the call until a reply arrives. As with a request ID, it succeeds at most once.
  void call_server(SimulatedClient& client, Handler handler, std::function<void()> reply = {}) {
    schedule([this, &client, handler = std::move(handler), reply = std::move(reply)]() mutable {
      if (!reply && is_reachable(client)) reply = handler();
      if (!reply || draw(10) == 0) return call_server(client, handler, reply);
      schedule([this, &client, handler, reply] {
        is_reachable(client) ? reply() : call_server(client, handler, reply);
      });
    });
  }

  // Returns false if the call must wait for a recall.
  bool pass_lease(SimulatedClient& caller, bool is_mutation) {
    pb::LockRecord record = record_;
    const LeaseCheck check =
        check_volume_lease(record, caller.key, 0, [&](const SessionKey& holder) {
          return holds_->is_lock_holder_alive(kLeaseKey, holder, now_, service_start_);
        });
    if (check.live_holder && (is_mutation || defect_ != Defect::kReadsPass)) {
      SimulatedClient& holder = clients_.at(std::to_underlying(check.live_holder->session) - 1);
      schedule([this, &holder] {
        if (is_reachable(holder)) holder.lease.handle_recall(now_);
      });
      return false;
    }
    if (is_mutation && defect_ != Defect::kNoFencing) record_ = record;
    return true;
  }

  void record_service(const SimulatedClient& caller) {
    for (SimulatedClient& client : clients_) {
      if (&client == &caller) continue;
      client.has_foreign_call = true;
      require(
          client.applied_index >= client.returned_index || now_ >= client.lease.get_validity_end(),
          "a call missed a change that had returned");
    }
  }

  void acquire_lease(SimulatedClient& client) {
    const TimePoint expiry = now_ + HoldTable::kHoldDuration;
    call_server(client, [=, this, &client]() -> std::function<void()> {
      if (!pass_lease(client, /*is_mutation=*/true)) return {};
      record_service(client);
      pb::VolumeLeaseTerms terms;
      terms.set_next_inode(std::exchange(next_inode_, next_inode_ + kReservedInodeCount));
      terms.set_end_inode(next_inode_);
      record_ = make_volume_lease(client.key, ++last_token_, terms);
      holds_->hold_locks(kLeaseKey, client.key, now_);
      client.has_foreign_call = false;
      return [=, this, &client, token = last_token_] {
        require(client.log.is_empty(), "a backlog has outlived its lease");
        if (!violation_.empty()) return;
        client.token = token;
        client.end_inode = terms.end_inode();
        client.allowance = {.user = kUser,
                            .next_inode = terms.next_inode(),
                            .available_bytes = UINT64_MAX,
                            .available_files = UINT64_MAX};
        client.log.start_lease(token);
        client.lease.finish_acquisition(defect_ == Defect::kIgnoredExpiry ? expiry + 1h : expiry,
                                        now_);
      };
    });
  }

  void renew_lease(SimulatedClient& client) {
    const TimePoint expiry = now_ + HoldTable::kHoldDuration;
    call_server(client, [=, this, &client, token = client.token]() -> std::function<void()> {
      const bool is_renewed = get_lock_token(record_, client.key) == token &&
                              holds_->renew_locks(kLeaseKey, client.key, now_);
      return [=, this, &client] {
        client.lease.finish_renewal(
            is_renewed && token == client.token ? std::optional(expiry) : std::nullopt, now_);
      };
    });
  }

  void release_lease(SimulatedClient& client) {
    call_server(client, [this, &client, token = client.token]() -> std::function<void()> {
      if (!pass_lease(client, /*is_mutation=*/true)) return {};
      if (may_write_back(record_, client.key, token)) {
        record_.Clear();
        holds_->release_locks(kLeaseKey, client.key);
      }
      return [&client] { client.lease.finish_release(); };
    });
  }

  // Empty if the batch is parked.
  std::optional<Result<>> apply_batch(SimulatedClient& client, const ChangeLog::Batch& batch) {
    if (batch.first_index > client.failed_index) return make_error(ErrorCode::kCancelled, "");
    if (!pass_lease(client, /*is_mutation=*/true)) return std::nullopt;
    const pb::ApplyChanges::Request& request = batch.request;
    const uint64_t first_index = defect_ == Defect::kNoOrder && !record_.holders().empty()
                                     ? record_.holders(0).volume_lease().applied_change_count()
                                     : request.first_index();
    const auto terms = admit_changes(record_, client.key, request.lease_token(), first_index,
                                     request.changes_size());
    if (!terms) return std::unexpected(terms.error());
    if (*terms == nullptr) return std::nullopt;
    require(client.applied_index == batch.first_index, "the stored changes are no prefix");
    client.applied_index += request.changes_size();
    for (const pb::LoggedChange& change : request.changes()) {
      require((!change.has_create() || use_reserved_inode(**terms, change.new_inode())) &&
                  volume_.apply_change(change),
              "the server refused a change");
      ++stored_change_count;
    }
    if (client.applied_index == client.returned_index)
      require(volume_.inodes == client.expected.inodes, "the volume differs from the client's");
    return Result<>();
  }

  void finish_batch(SimulatedClient& client, uint64_t first_index, const Result<>& result) {
    if (!result) {
      client.failed_index = std::min(client.failed_index, first_index);
      client.lease.surrender();
    }
    client.log.finish_batch(first_index, result, now_);
    while (const client::Change* change = client.log.find_stored_change()) {
      client.overlay.retire_change(*change, [](const client::LocalStatus&) {});
      client.log.pop_change();
    }
    const std::optional<ChangeLog::Loss> loss = client.log.take_loss();
    if (!loss) return;
    ++loss_count;
    require(now_ < client.lease_loss_time + 60s, "a loss without a long outage");
    require(loss->changes.size() == client.returned_index - client.applied_index,
            "the report differs from the loss");
    client.applied_index = client.returned_index;
    client.failed_index = UINT64_MAX;
    client.overlay.clear();
  }

  void advance_client(SimulatedClient& client) {
    const bool has_backlog = !client.log.is_empty() && defect_ != Defect::kEarlyRelease;
    while (const auto action = client.lease.take_action(now_, has_backlog)) {
      if (action == VolumeLease::Action::kAcquire) acquire_lease(client);
      if (action == VolumeLease::Action::kRenew) renew_lease(client);
      if (action == VolumeLease::Action::kRelease) release_lease(client);
    }
    while (const std::optional<ChangeLog::Batch> batch = client.log.take_batch(now_)) {
      send_batch(client, *batch);
    }
  }

  void send_batch(SimulatedClient& client, const ChangeLog::Batch& batch) {
    call_server(client, [this, &client, batch]() -> std::function<void()> {
      const int size = batch.request.changes_size();
      const int applied_count = draw(4) == 0 ? 1 + static_cast<int>(draw(size)) : size;
      ChangeLog::Batch prefix = batch;
      prefix.request.mutable_changes()->DeleteSubrange(applied_count, size - applied_count);
      const std::optional<Result<>> result = apply_batch(client, prefix);
      if (!result) return {};
      return [=, this, &client, batch = batch, result = *result]() mutable {
        if (result && applied_count < size)
          send_batch(client, client.log.split_batch(batch, applied_count));
        finish_batch(client, batch.first_index, result);
      };
    });
  }

  uint64_t choose_inode(const ModelVolume& volume, pb::FileType type) {
    std::vector<uint64_t> inodes;
    for (const auto& [id, inode] : volume.inodes) {
      if (inode.type == type) inodes.push_back(id);
    }
    return inodes.empty() ? 1 : inodes[draw(inodes.size())];
  }

  pb::LoggedChange choose_change(const ModelVolume& volume) {
    const uint64_t directory = choose_inode(volume, pb::FILE_TYPE_DIRECTORY);
    const uint64_t file = choose_inode(volume, pb::FILE_TYPE_REGULAR);
    const std::string& name = kNames[draw(kNames.size())];
    const uint64_t kind = draw(volume.inodes.size() < 12 ? 9 : 7);
    pb::LoggedChange change;
    const auto set_name = [&](auto& request) {
      request.set_directory(directory);
      request.set_name(name);
    };
    if (kind < 2) {
      change.mutable_write()->set_inode(file);
      change.mutable_write()->set_offset(draw(8) * 4);
      change.mutable_write()->set_data(std::string(4 + draw(2) * 4, 'a' + draw(26)));
    } else if (kind == 2) {
      change.mutable_set_attributes()->set_inode(file);
      change.mutable_set_attributes()->mutable_changes()->set_size(draw(40));
    } else if (kind == 3) {
      pb::RenameFile::Request& rename = *change.mutable_rename();
      rename.set_source_directory(directory);
      rename.set_source_name(name);
      rename.set_target_directory(choose_inode(volume, pb::FILE_TYPE_DIRECTORY));
      rename.set_target_name(kNames[draw(kNames.size())]);
    } else if (kind == 4) {
      set_name(*change.mutable_link());
      change.mutable_link()->set_inode(file);
    } else if (kind < 7) {
      set_name(*change.mutable_remove());
      change.mutable_remove()->set_is_directory(draw(3) == 0);
    } else {
      set_name(*change.mutable_create());
      change.mutable_create()->set_type(draw(3) == 0 ? pb::FILE_TYPE_DIRECTORY
                                                     : pb::FILE_TYPE_REGULAR);
      change.mutable_create()->mutable_attributes()->set_mode(0755);
    }
    return change;
  }

  static bool execute_change(client::LocalExecution& execution, const pb::LoggedChange& change) {
    if (change.has_create()) return execution.execute_request(change.create()).has_value();
    if (change.has_write()) return execution.execute_request(change.write()).has_value();
    if (change.has_remove()) return execution.execute_request(change.remove()).has_value();
    if (change.has_rename()) return execution.execute_request(change.rename()).has_value();
    if (change.has_link()) return execution.execute_request(change.link()).has_value();
    return execution.execute_request(change.set_attributes()).has_value();
  }

  void change_locally(SimulatedClient& client) {
    require(!client.has_foreign_call, "a local change after another client's call");
    if (client.log.is_empty()) client.expected.inodes = volume_.inodes;
    client::LocalExecution execution(client.overlay, volume_, client.allowance);
    if (!execute_change(execution, choose_change(client.expected))) return;
    require(client.expected.apply_change(execution.change.message), "an invalid local change");
    if (execution.change.message.has_create() && ++client.allowance.next_inode == client.end_inode)
      client.lease.surrender();
    for (client::LocalStatus& status : execution.statuses)
      client.overlay.set_status(std::move(status));
    if (const client::Change* change = client.log.append_change(std::move(execution.change), now_))
      client.overlay.add_change(*change);
    client.returned_index = client.log.get_end_index();
    client.lease.record_change(now_);
  }

  // The stored state has any number of the changes whose replies are on their way.
  void check_overlay(SimulatedClient& client) {
    for (const auto& [id, expected] : client.expected.inodes) {
      const client::LocalStatus* status = client.overlay.find_status(InodeId{id});
      if (status == nullptr) continue;
      const ModelInode stored = volume_.inodes.contains(id) ? volume_.inodes[id] : ModelInode();
      if (expected.type == pb::FILE_TYPE_REGULAR) {
        const size_t offset = draw(expected.data.size() + 1);
        const size_t length = draw(50);
        client::PartialRead read = client.overlay.read_file(InodeId{id}, offset, length);
        read.fill_missing_ranges(stored.data.substr(std::min(offset, stored.data.size())));
        require(read.data == expected.data.substr(offset, length) &&
                    status->attributes.link_count() == expected.link_count,
                "a wrong local read");
        continue;
      }
      std::map<std::string, uint64_t> entries;
      const auto listing = status->is_new ? nullptr : volume_.find_listing(InodeId{id});
      for (const client::DirectoryEntry& entry :
           client::merge_entries(listing ? *listing : std::vector<client::DirectoryEntry>(),
                                 client.overlay.get_entries(InodeId{id}))) {
        entries[entry.name] = std::to_underlying(entry.inode);
      }
      require(entries == expected.entries, "a wrong local listing");
    }
  }

  void call_directly(SimulatedClient& client, bool is_mutation) {
    ++client.direct_call_count;
    call_server(client, [=, this, &client]() -> std::function<void()> {
      if (!pass_lease(client, is_mutation)) return {};
      record_service(client);
      pb::LoggedChange change = choose_change(volume_);
      if (change.has_create()) change.set_new_inode(next_inode_++);
      if (is_mutation && !change.has_rename() && !change.has_link()) volume_.apply_change(change);
      return [&client] { --client.direct_call_count; };
    });
  }

  void run_program(SimulatedClient& client) {
    if (!client.log.is_empty() && now_ < client.lease.get_validity_end()) check_overlay(client);
    if (now_ >= client.pause_end) {
      client.activity_end = now_ + kStep * draw(draw(2) == 0 ? 10 : 1000);
      client.pause_end = client.activity_end + kStep * draw(1500);
    }
    if (now_ >= client.activity_end || client.direct_call_count > 0) return;
    if (client.lease.accepts_changes(now_)) {
      for (uint64_t count = draw(4); count > 0 && client.lease.accepts_changes(now_); --count) {
        if (!client.log.is_full()) change_locally(client);
      }
    } else if (client.lease.may_acquire(now_) && draw(4) != 0) {
      client.lease.request_acquisition();
    } else if (client.log.is_empty() && !client.lease.is_acquiring()) {
      call_directly(client, /*is_mutation=*/draw(2) == 0);
    }
  }

  std::mt19937_64 random_;
  const Defect defect_;
  TimePoint now_ = TimePoint() + 1h;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::array<SimulatedClient, 3> clients_;
  std::string violation_;

  ModelVolume volume_;
  pb::LockRecord record_;
  std::optional<HoldTable> holds_{std::in_place};
  TimePoint service_start_ = now_;
  uint64_t next_inode_ = 2;
  uint64_t last_token_ = 0;
};

TEST(WriteBehindSimulation, KeepsItsContract) {
  uint64_t stored_change_count = 0;
  uint64_t loss_count = 0;
  run_seeds(40, [&](uint64_t seed) {
    Simulation simulation(seed, Defect::kNone);
    EXPECT_EQ(simulation.run(), "");
    stored_change_count += simulation.stored_change_count;
    loss_count += simulation.loss_count;
  });
  EXPECT_GT(stored_change_count, 10'000);
  EXPECT_GT(loss_count, 0);
}

TEST(WriteBehindSimulation, DetectsPlantedDefects) {
  for (const Defect defect : {Defect::kReadsPass, Defect::kNoFencing, Defect::kNoOrder,
                              Defect::kEarlyRelease, Defect::kIgnoredExpiry}) {
    bool is_detected = false;
    for (uint64_t seed = 0; seed < 200 && !is_detected; ++seed)
      is_detected = !Simulation(seed, defect).run().empty();
    EXPECT_TRUE(is_detected) << "defect " << std::to_underlying(defect);
  }
}

}  // namespace
}  // namespace cellfs::fileserver
