#include "store/segment_set.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

namespace cellfs::store {
namespace {

constexpr size_t kMaxOpenFileCount = 126;

}  // namespace

SegmentSet::SegmentSet(Path directory)
    : directory_(std::move(directory)), open_files_(kMaxOpenFileCount, 1) {}

Result<> SegmentSet::load() {
  TRY(make_directories(directory_));
  TRY_ASSIGN(directory_file_, File::open(directory_, O_PATH | O_DIRECTORY));
  std::error_code error;
  std::vector<std::pair<SegmentId, uint64_t>> sizes;
  for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end;
       entry.increment(error)) {
    const std::filesystem::directory_entry& file = *entry;
    const std::string name = file.path().filename();
    SegmentId id = 0;
    std::from_chars(name.data(), name.data() + name.size(), id);
    if (file.path() != get_path(id)) continue;
    const uint64_t size = file.file_size(error);
    if (error) break;
    sizes.emplace_back(id, size);
  }
  if (error) return make_system_error(error.value(), "list " + directory_.string());
  std::ranges::sort(sizes);
  for (const auto& [id, size] : sizes) {
    add_segment(id);
    add_size(id, size);
  }
  return {};
}

bool SegmentSet::is_directory_replaced() const {
  const std::shared_lock lock(directory_mutex_);
  struct stat loaded = {};
  struct stat current = {};
  if (stat(directory_.c_str(), &current) != 0) return errno == ENOENT;
  if (!directory_file_ || fstat(directory_file_->get_descriptor(), &loaded) != 0) return false;
  return current.st_dev != loaded.st_dev || current.st_ino != loaded.st_ino;
}

void SegmentSet::close_directory() {
  const std::unique_lock lock(directory_mutex_);
  is_closed_ = true;
  directory_file_.reset();
}

Result<std::shared_lock<std::shared_mutex>> SegmentSet::lock_directory() const {
  std::shared_lock lock(directory_mutex_);
  if (is_closed_) return make_error(ErrorCode::kOffline, "{} is closed", directory_.string());
  return lock;
}

SegmentPin SegmentSet::add_segment(SegmentId id) {
  auto pin = std::make_shared<const SegmentId>(id);
  const std::lock_guard lock(mutex_);
  segments_[id].pin = pin;
  return pin;
}

Result<> SegmentSet::remove_segment(SegmentId id) {
  TRY_ASSIGN(const auto directory_lock, lock_directory());
  const Path path = get_path(id);
  if (unlink(path.c_str()) != 0 && errno != ENOENT) {
    return make_system_error(errno, "remove " + path.string());
  }
  open_files_.erase(id);
  const std::lock_guard lock(mutex_);
  if (const auto segment = segments_.find(id); segment != segments_.end()) {
    total_size_ -= segment->second.size;
    total_live_bytes_ -= segment->second.live_bytes;
    segments_.erase(segment);
  }
  return {};
}

Result<File> SegmentSet::create_file(SegmentId id) const {
  TRY_ASSIGN(const auto directory_lock, lock_directory());
  TRY_ASSIGN(File file, File::open(get_path(id), O_WRONLY | O_CREAT));
  // EINVAL: the file system has no direct I/O, like tmpfs before Linux 6.6. Durability needs only
  // the sync.
  if (fcntl(file.get_descriptor(), F_SETFL, O_DIRECT) != 0 && errno != EINVAL) {
    return make_system_error(errno, "set O_DIRECT on " + file.get_path().string());
  }
  TRY(sync_directory(directory_));
  return file;
}

Result<std::shared_ptr<const File>> SegmentSet::open_file(SegmentId id) {
  if (auto file = open_files_.find(id)) return *std::move(file);
  TRY_ASSIGN(const auto directory_lock, lock_directory());
  TRY_ASSIGN(File opened_file, File::open(get_path(id), O_RDONLY));
  // Readahead would spend much of the disk's time on blobs that nobody reads.
  posix_fadvise(opened_file.get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
  auto file = std::make_shared<const File>(std::move(opened_file));
  open_files_.insert(id, file, 0);
  // A descriptor of a segment that was removed meanwhile would keep its space allocated.
  if (access(file->get_path().c_str(), F_OK) != 0) open_files_.erase(id);
  return file;
}

Result<std::shared_ptr<const File>> SegmentSet::open_for_scan(SegmentId id) const {
  TRY_ASSIGN(const auto directory_lock, lock_directory());
  TRY_ASSIGN(File file, File::open(get_path(id), O_RDONLY));
  return std::make_shared<const File>(std::move(file));
}

Path SegmentSet::get_path(SegmentId id) const {
  return directory_ / fmt::format("{:010}.{}", id, get_stream(id) == Stream::kLog ? "log" : "bulk");
}

void SegmentSet::add_size(SegmentId id, uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  if (const auto segment = segments_.find(id); segment != segments_.end()) {
    segment->second.size += byte_count;
    total_size_ += byte_count;
  }
}

void SegmentSet::add_live_bytes(SegmentId id, int64_t byte_count) {
  const std::lock_guard lock(mutex_);
  if (const auto segment = segments_.find(id); segment != segments_.end()) {
    segment->second.live_bytes += byte_count;
    total_live_bytes_ += byte_count;
  }
}

uint64_t SegmentSet::get_size(SegmentId id) const {
  const std::lock_guard lock(mutex_);
  const auto segment = segments_.find(id);
  return segment == segments_.end() ? 0 : segment->second.size;
}

std::vector<SegmentUsage> SegmentSet::list_segments() const {
  std::vector<SegmentUsage> usages;
  const std::lock_guard lock(mutex_);
  usages.reserve(segments_.size());
  for (const auto& [id, segment] : segments_) {
    usages.push_back({id, segment.size, segment.live_bytes, !segment.pin.expired()});
  }
  return usages;
}

}  // namespace cellfs::store
