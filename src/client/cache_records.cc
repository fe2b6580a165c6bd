#include "client/cache_records.h"

#include <array>
#include <ranges>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/descriptor_limit.h"
#include "base/log.h"

namespace cellfs::client {
namespace {

constexpr int kSpareFileCount = 128;  // A volume's first release takes up to three.

// Under an incarnation that no volume has, the minimum is the number of gaps that are closed.
View make_gap_record(VolumeId volume, uint64_t gap_count) {
  return {volume, pb::VIEW_KIND_RELEASE, gap_count, kReinstallationOffset - 1};
}

}  // namespace

CacheRecords::CacheRecords(Path directory, std::string_view authority_pem)
    : directory_(std::move(directory)), authority_seed_(compute_checksum(authority_pem)) {
  for (const Path& path : list_directory_paths(directory_).value_or(std::vector<Path>())) {
    const std::string stem = path.stem();
    if (!stem.contains('-')) continue;
    const uint64_t key = std::strtoull(stem.c_str(), nullptr, 16);
    const uint64_t value = std::strtoull(&stem[stem.find('-') + 1], nullptr, 16);
    if (path.extension() == ".release") {
      minimum_releases_[key] = std::max(minimum_releases_[key], value);
    } else if (path.extension() == ".gaps") {
      gap_count_ = std::max(gap_count_, value);
    } else if (path.extension() == ".cell") {
      first_cell_ = {key, value};
    }
  }
}

CacheRecords::~CacheRecords() {
  writer_.post([this] {
    if (is_complete_)
      std::ignore = create_record(get_gap_path(gap_count_), get_gap_path(gap_count_ + 1));
  });
}

Result<> CacheRecords::count_gap() {
  TRY(create_record(get_gap_path(gap_count_ + 1), get_gap_path(gap_count_)));
  is_complete_ = true;
  for (int index = 0; index < kSpareFileCount; ++index) {
    if (!File::open(get_spare_path(index), O_WRONLY | O_CREAT)) break;
  }
  return {};
}

// The first cell inherits what was stored under the authority alone.
void CacheRecords::select_cell(uint64_t database_id) {
  if (database_id == 0) return;
  if (!first_cell_) {
    first_cell_ = {database_id, authority_seed_};
    // Without this record, the next mount makes the same choice.
    writer_.post([this, path = get_path(database_id, authority_seed_, ".cell")] {
      std::ignore = create_record(path, {});
    });
  }
  cell_seed_ = database_id == first_cell_->first ? first_cell_->second : database_id;
}

uint64_t CacheRecords::get_minimum_release(const View& view) const {
  const auto release = minimum_releases_.find(make_key(view));
  return release == minimum_releases_.end() ? 0 : release->second;
}

void CacheRecords::raise_minimum_release(const View& view) {
  const uint64_t previous = get_minimum_release(view);
  if (view.number <= previous) return;
  const uint64_t key = make_key(view);
  minimum_releases_[key] = view.number;
  writer_.post([this, key, previous, number = view.number] {
    const Result<> result =
        create_record(get_path(key, number, ".release"), get_path(key, previous, ".release"));
    if (!result && std::exchange(is_complete_, false))
      log_warning("cannot record a release in the disk cache: {}", result.error().message);
  });
}

bool CacheRecords::has_gap(VolumeId volume) const {
  return get_minimum_release(make_gap_record(volume, 0)) < gap_count_;
}

void CacheRecords::close_gap(VolumeId volume) {
  raise_minimum_release(make_gap_record(volume, gap_count_));
}

uint64_t CacheRecords::make_key(const View& view) const {
  const std::array fields = {std::to_underlying(view.volume), get_stored_incarnation(view)};
  return compute_checksum(as_bytes(fields), cell_seed_);
}

// A record is the name of an empty file.
Path CacheRecords::get_path(uint64_t key, uint64_t value, std::string_view extension) const {
  return directory_ / fmt::format("{:016x}-{:016x}{}", key, value, extension);
}

// A full disk may refuse even an empty file, so this prefers to rename one.
Result<> CacheRecords::create_record(const Path& path, const Path& replaced_path) const {
  const auto try_rename = [&](const Path& source) {
    return std::rename(source.c_str(), path.c_str()) == 0;
  };
  TRY(retry_at_descriptor_limit([&] { return make_directories(directory_); }));
  if (!try_rename(replaced_path)) {
    const Result<> created = retry_at_descriptor_limit([&]() -> Result<> {
      TRY(File::open(path, O_WRONLY | O_CREAT));
      return {};
    });
    if (!created && std::ranges::none_of(std::views::iota(0, kSpareFileCount), [&](int index) {
          return try_rename(get_spare_path(index));
        })) {
      return created;
    }
  }
  return retry_at_descriptor_limit([&] { return sync_directory(directory_); });
}

}  // namespace cellfs::client
