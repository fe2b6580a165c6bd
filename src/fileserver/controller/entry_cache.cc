#include "fileserver/controller/entry_cache.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/log.h"
#include "base/record_format.h"

namespace cellfs::fileserver {
namespace {

constexpr std::string_view kFileKind = "entries";
constexpr Duration kMaxWriteWait = 500ms;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kIdleWait = 1h;
constexpr size_t kMinAppendedRecordCount = 10'000;  // Before the file is compacted.

auto get_order(const pb::Freshness& position) {
  return std::tuple(position.cell_incarnation(), position.applied_index(), position.log_index());
}

// A crash can tear the last record.
Result<pb::CachedEntries> read_entries(const Path& path) {
  TRY_ASSIGN(const std::string data, read_file(path));
  std::string_view remainder = data;
  TRY(take_file_header(remainder, kFileKind));
  pb::CachedEntries entries;
  for (pb::CachedEntries batch; take_record(remainder, batch);) {
    entries.clear_position();
    entries.MergeFrom(batch);
  }
  return entries;
}

}  // namespace

EntryCache::EntryCache(EventLoop& loop, std::string server_name, std::vector<Path> paths)
    : loop_(loop), server_name_(std::move(server_name)), loaded_paths_(std::move(paths)) {
  pb::CachedEntries newest;
  for (const Path& path : loaded_paths_) {
    Result<pb::CachedEntries> entries = read_entries(path);
    if (!entries && entries.error().code != ErrorCode::kNotFound)
      log_warning("ignoring {}: {}", path.string(), entries.error().message);
    // A disk can come from another server, or return with an old file.
    if (entries && entries->server() == server_name_ && entries->position().database_id() != 0 &&
        get_order(entries->position()) > get_order(newest.position())) {
      newest = *std::move(entries);
    }
  }
  position_ = newest.position();
  addresses_.insert(newest.addresses().begin(), newest.addresses().end());
  for (const pb::CachedEntries::Volume& volume : newest.volumes()) {
    records_[VolumeId{volume.id()}] = {
        volume.min_generation(),
        volume.has_entry() ? std::make_shared<pb::VolumeEntry>(volume.entry()) : nullptr,
        volume.is_purged()};
  }
}

void EntryCache::start(Path path) {
  path_ = std::move(path);
  spawn_task(save_records());
}

void EntryCache::observe_position(const pb::Freshness& position) {
  // A database of 0.1.0 gets its ID with its first write after the upgrade.
  if (position.cell_incarnation() != position_.cell_incarnation() ||
      (position_.database_id() != 0 && position.database_id() != position_.database_id())) {
    records_.clear();
    changed_ids_.clear();
    needs_replacement_ = true;
    position_ = position;
  } else if (get_order(position) > get_order(position_)) {
    position_ = position;
  }
}

EntryCache::Record EntryCache::get_record(VolumeId id) const {
  const auto found = records_.find(id);
  return found == records_.end() ? Record() : found->second;
}

void EntryCache::store_record(VolumeId id, Record record) {
  // The entry that follows a drop can have exactly its min_generation.
  const auto get_rank = [](const Record& item) {
    return std::pair(item.min_generation, item.entry != nullptr);
  };
  if (get_rank(record) <= get_rank(get_record(id))) return;
  records_[id] = std::move(record);
  changed_ids_.insert(id);
  loop_.defer([this] { changed_.notify(); });
}

void EntryCache::store_address(const std::string& server, const std::string& address) {
  if (std::exchange(addresses_[server], address) == address) return;
  changed_addresses_[server] = address;
  loop_.defer([this] { changed_.notify(); });
}

bool EntryCache::is_saving(VolumeId id) const {
  return is_disk_usable_ && (changed_ids_.contains(id) || written_records_.contains(id));
}

Task<> EntryCache::wait_for_write() {
  const Completion<> written = waiters_.emplace_back();
  co_await written;
}

void EntryCache::resume_waiters() {
  for (const Completion<>& waiter : std::exchange(waiters_, {}))
    loop_.defer([waiter] { waiter.set_value(); });
}

Task<> EntryCache::save_records() {
  size_t appended_count = 0;
  for (Result<> result;;) {
    while (result && changed_ids_.empty() && changed_addresses_.empty()) {
      resume_waiters();
      co_await changed_.wait_for(loop_, kIdleWait);
    }
    const bool replaces_file = std::exchange(needs_replacement_, false) || !result ||
                               appended_count > kMinAppendedRecordCount + records_.size();
    for (const VolumeId id : std::exchange(changed_ids_, {}))
      written_records_[id] = records_.at(id);
    appended_count = replaces_file ? 0 : appended_count + written_records_.size();
    const std::map<VolumeId, Record> records = replaces_file ? records_ : written_records_;
    const Addresses addresses = replaces_file ? addresses_ : changed_addresses_;
    changed_addresses_.clear();
    const pb::Freshness position = position_;
    Timer timer(loop_);
    timer.start_at(Clock::now() + kMaxWriteWait, [this] {
      is_disk_usable_ = false;
      resume_waiters();
    });
    const bool had_failed = !result;
    result = co_await run_on_pool(
        loop_, writer_, [&] { return write_records(position, records, addresses, replaces_file); });
    timer.cancel();
    written_records_.clear();
    is_disk_usable_ = result.has_value();
    resume_waiters();
    if (result) continue;
    if (!had_failed) log_warning("cannot save the location entries: {}", result.error().message);
    co_await loop_.sleep_for(kRetryDelay);
  }
}

// No descriptor stays open, so that a failed disk can be unmounted.
Result<> EntryCache::write_records(const pb::Freshness& position,
                                   const std::map<VolumeId, Record>& records,
                                   const Addresses& addresses, bool replaces_file) const {
  pb::CachedEntries batch;
  batch.set_server(server_name_);
  *batch.mutable_position() = position;
  batch.mutable_addresses()->insert(addresses.begin(), addresses.end());
  for (const auto& [id, record] : records) {
    pb::CachedEntries::Volume& volume = *batch.add_volumes();
    volume.set_id(std::to_underlying(id));
    volume.set_min_generation(record.min_generation);
    volume.set_is_purged(record.is_purged);
    if (record.entry) *volume.mutable_entry() = *record.entry;
  }
  std::string data = replaces_file ? make_file_header(kFileKind) : "";
  append_record(data, batch);
  if (!replaces_file) {
    TRY_ASSIGN(const File file, File::open(path_, O_WRONLY | O_APPEND));
    TRY(file.write(data));
    return file.sync_data();
  }
  TRY(write_file_atomically(path_, data));
  for (const Path& path : loaded_paths_) {
    if (path != path_) unlink(path.c_str());
  }
  return {};
}

}  // namespace cellfs::fileserver
