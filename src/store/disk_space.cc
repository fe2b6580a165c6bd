#include "store/disk_space.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <utility>

#include "base/busy_error.h"
#include "base/limits.h"
#include "store/log_throttle.h"

namespace cellfs::store {
namespace {

constexpr char kReserveFileName[] = "ballast";
constexpr uint64_t kMaxReserveFileBytes = 16 * kMiB;
constexpr double kCleaningDebtBytesPerLag = 512 * kMiB;
constexpr auto kCleanerRetryDelay = 20ms;

// A large disk has large tables, whose compactions need more room.
uint64_t get_default_reserve(uint64_t capacity_bytes) {
  return std::min(capacity_bytes / 8, std::clamp<uint64_t>(capacity_bytes / 1024, kGiB, 8 * kGiB));
}

}  // namespace

Result<> DiskSpace::refresh() {
  const std::lock_guard lock(measurement_mutex_);
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory_, error);
  if (error)
    return make_system_error(error.value(), "get the free space of " + directory_.string());
  capacity_bytes_ = space.capacity;
  reserve_bytes_ = configured_reserve_bytes_.value_or(get_default_reserve(space.capacity));
  reserve_file_bytes_ =
      std::max(allocated_reserve_file_bytes_, std::min(kMaxReserveFileBytes, space.capacity / 16));
  free_bytes_ = space.available + allocated_reserve_file_bytes_;
  if (get_headroom(SpaceUse::kMetadata) > 0) excess_history_bytes_ = 0;
  if (allocated_reserve_file_bytes_ == 0 && get_headroom(SpaceUse::kRemoval) > 0) {
    TRY_ASSIGN(const File file, File::open(directory_ / kReserveFileName, O_WRONLY | O_CREAT));
    if (posix_fallocate(file.get_descriptor(), 0, reserve_file_bytes_) == 0)
      allocated_reserve_file_bytes_ = reserve_file_bytes_;
  }
  return {};
}

void DiskSpace::release_reserve_file() {
  const std::lock_guard lock(measurement_mutex_);
  unlink((directory_ / kReserveFileName).c_str());
  free_bytes_ = std::exchange(allocated_reserve_file_bytes_, 0);
}

// The segment counts as free before it stops counting as garbage, so no write fails in between.
Result<> DiskSpace::remove_segment(SegmentId segment) {
  const std::lock_guard lock(measurement_mutex_);
  free_bytes_ += static_cast<int64_t>(segments_.get_size(segment));
  return segments_.remove_segment(segment);
}

int64_t DiskSpace::get_headroom(SpaceUse use) const {
  const int64_t free_bytes = free_bytes_ - buffered_bytes_ - reserve_file_bytes_;
  switch (use) {
    case SpaceUse::kData:
      return free_bytes - reserve_bytes_;
    case SpaceUse::kReservedData:
      return free_bytes - reserve_bytes_ / 8 * 7;
    case SpaceUse::kMetadata:
      return free_bytes - reserve_bytes_ / 8 * 5;
    case SpaceUse::kRemoval:
      return free_bytes - reserve_bytes_ / 2;
  }
  std::unreachable();
}

uint64_t DiskSpace::get_reclaimable_bytes() const {
  const uint64_t garbage_bytes = std::max<int64_t>(
      static_cast<int64_t>(segments_.get_total_size()) - segments_.get_total_live_bytes(), 0);
  const uint64_t byte_count =
      garbage_bytes - std::min<uint64_t>(garbage_bytes, unreclaimable_bytes_);
  return byte_count > kMinGarbageBytes ? byte_count : 0;
}

int64_t DiskSpace::get_available_bytes() const {
  return get_headroom(SpaceUse::kData) + static_cast<int64_t>(get_reclaimable_bytes()) -
         static_cast<int64_t>(*reservation_total_);
}

bool DiskSpace::needs_cleaning() const {
  return std::cmp_greater(get_reclaimable_bytes(),
                          std::max<int64_t>(get_headroom(SpaceUse::kData), 0));
}

double DiskSpace::get_cleaner_lag() const {
  const int64_t headroom = std::max<int64_t>(get_headroom(SpaceUse::kData), 0);
  const int64_t reserve_bytes = reserve_bytes_;
  const double debt_lag =
      std::min(static_cast<double>(cleaning_debt_bytes_) / kCleaningDebtBytesPerLag,
               LogThrottle::kMaxLongLag);
  if (headroom >= reserve_bytes || !needs_cleaning()) return debt_lag;
  return std::max(debt_lag,
                  std::lerp(LogThrottle::kMaxLongLag, LogThrottle::kMinThrottledLag,
                            static_cast<double>(headroom) / static_cast<double>(reserve_bytes)));
}

Result<> DiskSpace::check_space(SpaceUse use) const {
  const int64_t headroom = get_headroom(use);
  const auto reclaimable_bytes = static_cast<int64_t>(get_reclaimable_bytes());
  // Garbage can back the reservations, so users do not wait until it has been freed.
  const int64_t reserved_bytes = use == SpaceUse::kData ? reservation_total_->load() : 0;
  const bool is_removal = use == SpaceUse::kRemoval;
  if (!is_removal && headroom + reclaimable_bytes <= reserved_bytes)
    return make_error(ErrorCode::kNoSpace, "the disk of partition {} is full", directory_.string());
  // A transfer can outrun the cleaner, so it must wait before users have to.
  const bool yields_to_users = use == SpaceUse::kReservedData &&
                               get_headroom(SpaceUse::kData) < reserve_bytes_ / 2 &&
                               needs_cleaning();
  if (reclaimable_bytes == 0 || (headroom > 0 && !yields_to_users)) return {};
  return make_busy_error(kCleanerRetryDelay,
                         fmt::format("partition {} is reclaiming space", directory_.string()));
}

Result<> DiskSpace::admit_retained_removal(uint64_t byte_count) {
  TRY(check_space(SpaceUse::kRemoval));
  if (get_headroom(SpaceUse::kRemoval) > 0) return {};
  excess_history_bytes_ += static_cast<int64_t>(byte_count);
  return excess_history_bytes_ < reserve_file_bytes_ / 8 ? Result<>()
                                                         : check_space(SpaceUse::kMetadata);
}

Result<> DiskSpace::reserve_space(SpaceReservation& reservation, uint64_t byte_count) {
  if (byte_count <= reservation.byte_count_) return {};
  const uint64_t added_bytes = byte_count - reservation.byte_count_;
  uint64_t total = *reservation_total_;
  do {
    if (const int64_t available_bytes = get_available_bytes();
        std::cmp_less(available_bytes, added_bytes)) {
      return make_error(
          ErrorCode::kNoSpace,
          "the disk of partition {} is too full: {} bytes are required, and {} are available",
          directory_.string(), added_bytes, std::max<int64_t>(available_bytes, 0));
    }
  } while (!reservation_total_->compare_exchange_weak(total, total + added_bytes));
  reservation.total_ = reservation_total_;
  reservation.byte_count_ = byte_count;
  return {};
}

SpaceUsage DiskSpace::get_usage() const {
  return {
      .capacity_bytes = capacity_bytes_,
      .available_bytes = static_cast<uint64_t>(std::max<int64_t>(get_available_bytes(), 0)),
      .segment_bytes = segments_.get_total_size(),
      .live_bytes = static_cast<uint64_t>(std::max<int64_t>(segments_.get_total_live_bytes(), 0))};
}

}  // namespace cellfs::store
