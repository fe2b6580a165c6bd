#include "load/check/history.h"

#include <array>

#include "load/workload/dataset.h"

namespace cellfs::load {
namespace {

constexpr int kHistoryVersion = 1;
constexpr uint32_t kMinPartitionCount = 128;
constexpr size_t kRecordsPerWrite = 512;

Result<> append_records(const Path& path, std::span<const Record> records) {
  TRY(make_directories(path.parent_path()));
  TRY_ASSIGN(const File file, File::open(path, O_WRONLY | O_CREAT | O_APPEND));
  return file.write({reinterpret_cast<const char*>(records.data()), records.size_bytes()});
}

}  // namespace

void Record::set_attributes(const pb::Attributes& attributes) {
  data_version = previous_data_version = attributes.data_version();
  version = is_directory() ? data_version : attributes.version();
  size = attributes.size();
  access_time_ns = attributes.access_time_ns();
}

std::string format_record(const Record& record) {
  constexpr std::array kKindNames = {"status",       "read",      "list",           "list",
                                     "write",        "append",    "set_attributes", "entry change",
                                     "missing name", "I/O error", "damage",         "release start",
                                     "check"};
  const std::string view = record.release == 0 ? "read-write volume"
                           : record.release >= kFirstDumpView
                               ? "restored dump"
                               : fmt::format("release {}", record.release);
  return fmt::format(
      "{} of inode {} in {} by {} during [{:.6f}, {:.6f}] s after the start (version {}, "
      "data_version {}, offset {}, length {}, size {})",
      kKindNames.at(std::to_underlying(record.kind)), std::to_underlying(record.inode), view,
      record.is_final ? "the final verification" : fmt::format("client {}", record.client),
      record.begin_ns / 1e9, record.end_ns / 1e9, record.version, record.data_version,
      record.offset, record.length, record.size);
}

uint64_t hash_entry(std::string_view name, InodeId inode) {
  return compute_checksum(name, is_initial_name(name) ? std::to_underlying(inode) : 0);
}

uint32_t get_partition_count(uint32_t shard_count) {
  return (kMinPartitionCount + shard_count - 1) / shard_count * shard_count;
}

Path get_shard_directory(const Path& directory, uint32_t shard) {
  return directory / fmt::format("to-{}", shard);
}

Path get_partition_path(const Path& shard_directory, uint32_t partition) {
  return shard_directory / fmt::format("{}.v{}", partition, kHistoryVersion);
}

HistoryWriter::HistoryWriter(Path directory, uint32_t shard_index, uint32_t shard_count)
    : directory_(std::move(directory)),
      shard_index_(shard_index),
      shard_count_(shard_count),
      buffers_(get_partition_count(shard_count)),
      thread_(std::in_place, "history", 1) {}

void HistoryWriter::add_record(Record record) {
  record.shard = shard_index_;
  const uint32_t partition = record.volume % buffers_.size();
  buffers_[partition].push_back(record);
  if (buffers_[partition].size() == kRecordsPerWrite) flush_partition(partition);
}

void HistoryWriter::flush_partition(uint32_t partition) {
  thread_->post([this, partition, records = std::exchange(buffers_[partition], {})] {
    if (!status_ || records.empty()) return;
    const Path directory = get_shard_directory(directory_, partition % shard_count_);
    status_ = append_records(get_partition_path(directory, partition), records);
  });
}

Result<> HistoryWriter::finish() {
  for (uint32_t partition = 0; partition < buffers_.size(); ++partition) flush_partition(partition);
  thread_.reset();
  return status_;
}

Result<> read_partition(const Path& path, std::vector<Record>& records) {
  if (!std::filesystem::exists(path)) return {};
  TRY_ASSIGN(const File file, File::open(path, O_RDONLY));
  TRY_ASSIGN(const uint64_t size, file.get_size());
  if (size % sizeof(Record) != 0) {
    return make_error(ErrorCode::kCorrupt, "{} ends with a partial record", path.string());
  }
  const size_t old_count = records.size();
  records.resize(old_count + size / sizeof(Record));
  TRY(file.read({reinterpret_cast<char*>(records.data() + old_count), size}));
  return {};
}

}  // namespace cellfs::load
