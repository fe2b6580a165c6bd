#include "load/clients/mount_user.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

namespace cellfs::load {
namespace {

Result<uint64_t> check_system_call(int status, const Path& path) {
  if (status != 0) return make_system_error(errno, path.string());
  return 0;
}

Result<> write_and_close(const Path& path, int flags, uint64_t offset, std::string_view data) {
  TRY_ASSIGN(const File file, File::open(path, O_WRONLY | flags, kFileMode));
  TRY(file.write_at(offset, data));
  return file.flush();
}

}  // namespace

MountUser::MountUser(const RunPlan& plan, const ClientGroup& group, uint32_t volume,
                     pb::RunReport& report)
    : plan_(plan),
      group_(group),
      volume_(volume),
      initial_(plan.dataset.volumes[volume]),
      report_(report),
      random_(derive_seed(plan.workload.seed + 1, volume)) {
  for (size_t index = 0; index < initial_.files.size(); ++index) {
    const Path path = get_file_path(index);
    expected_names_[path.parent_path()].insert(path.filename());
  }
}

Result<uint64_t> MountUser::perform_operation(const Path& root, Operation& operation) {
  const size_t index = random_.draw_index(initial_.files.size());
  const Path path = get_file_path(index);
  const uint64_t size = initial_.files[index].size;
  const uint64_t length = group_.io_size_bytes.draw_value(random_);
  const uint64_t offset = random_.draw_index(size - std::min(size, length) + 1);
  switch (operation) {
    case Operation::kStat:
    case Operation::kLookup:
      return stat_file(root, index);
    case Operation::kLookupMissing: {
      const Path missing_path = (root / path).concat(".missing");
      auto result = check_system_call(access(missing_path.c_str(), F_OK), missing_path);
      check_result(!result, missing_path, "existence");
      return result || result.error().code == ErrorCode::kNotFound ? 0 : result;
    }
    case Operation::kList:
      return list_directory(root, path.parent_path());
    case Operation::kRead:
      return read_range(root, index, offset, length);
    case Operation::kWrite:
      return write_range(root, index, offset, length);
    case Operation::kAppend:
      return write_range(root, index, std::nullopt, length);
    case Operation::kSetAttributes:
      return check_system_call(utimensat(AT_FDCWD, (root / path).c_str(), nullptr, 0), path);
    default:
      if (created_files_.empty()) operation = Operation::kCreate;
      return change_names(root, operation, path.parent_path());
  }
}

Result<> MountUser::read_back(const Path& root) {
  violation_kind_ = Violation::kLostWrite;
  for (const auto& [directory, names] : expected_names_) TRY(list_directory(root, directory));
  for (const auto& [index, bytes] : expected_bytes_) {
    TRY(read_range(root, index, 0, bytes.size() + 1));
  }
  return {};
}

Path MountUser::get_file_path(size_t file_index) const {
  return Path(get_directory_name(initial_.files[file_index].directory_index)) /
         get_file_name(file_index);
}

std::string& MountUser::get_expected_bytes(size_t file_index) {
  const auto [entry, is_new] = expected_bytes_.try_emplace(file_index);
  if (is_new) {
    entry->second = generate_content(get_content_seed(plan_.workload, volume_, file_index),
                                     initial_.files[file_index].size);
  }
  return entry->second;
}

void MountUser::check_result(bool is_correct, const Path& path, std::string_view property) {
  const bool is_verifiable = !unverifiable_paths_.contains(path);
  auto& counts = *report_.mutable_verification_counts();
  ++counts[is_verifiable ? "checked_result_count" : "unverified_result_count"];
  if (is_correct || !is_verifiable) return;
  add_violation(report_, violation_kind_,
                fmt::format("volume {}: a mount shows the wrong {} of {}",
                            plan_.workload.get_volume_name(volume_), property, path.string()));
}

Result<uint64_t> MountUser::stat_file(const Path& root, size_t file_index) {
  const Path path = get_file_path(file_index);
  struct stat status{};
  TRY(check_system_call(stat((root / path).c_str(), &status), path));
  check_result(std::cmp_equal(status.st_size, get_expected_bytes(file_index).size()) &&
                   status.st_mode == (S_IFREG | kFileMode),
               path, "size or mode");
  return 0;
}

Result<uint64_t> MountUser::list_directory(const Path& root, const Path& directory) {
  std::set<Path> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(root / directory, error);
       !error && entry != std::filesystem::end(entry); entry.increment(error)) {
    names.insert(entry->path().filename());
  }
  if (error) return make_system_error(error.value(), directory.string());
  check_result(names == expected_names_.at(directory), directory, "entries");
  return 0;
}

Result<uint64_t> MountUser::read_range(const Path& root, size_t file_index, uint64_t offset,
                                       uint64_t length) {
  const Path path = get_file_path(file_index);
  TRY_ASSIGN(const File file, File::open(root / path, O_RDONLY));
  std::string bytes(length, '\0');
  TRY_ASSIGN(const size_t byte_count, file.read_at(offset, bytes));
  bytes.resize(byte_count);
  if (plan_.injected_fault == Violation::kWrongData) bytes += '?';
  check_result(bytes == get_expected_bytes(file_index).substr(offset, length), path, "contents");
  return byte_count;
}

Result<uint64_t> MountUser::write_range(const Path& root, size_t file_index,
                                        std::optional<uint64_t> offset, uint64_t length) {
  const Path path = get_file_path(file_index);
  const std::string data = generate_content(random_(), length);
  std::string& expected = get_expected_bytes(file_index);
  const uint64_t position = offset.value_or(expected.size());
  const Result<> result = write_and_close(root / path, offset ? 0 : O_APPEND, position, data);
  if (!result) unverifiable_paths_.insert(path);
  TRY(result);
  expected.replace(position, length, data);
  return length;
}

Result<uint64_t> MountUser::change_names(const Path& root, Operation operation,
                                         const Path& directory) {
  Path source;
  Path target;
  if (operation != Operation::kCreate) {
    source = created_files_.front();
    created_files_.pop_front();
    expected_names_.at(source.parent_path()).erase(source.filename());
  }
  if (operation != Operation::kRemove) {
    target = directory / fmt::format("new-{:x}", random_());
    expected_names_.at(directory).insert(target.filename());
  }
  Result<uint64_t> result;
  if (source.empty()) {
    const Result<> created = write_and_close(root / target, O_CREAT | O_EXCL, 0, "");
    if (!created) result = std::unexpected(created.error());
  } else if (target.empty()) {
    result = check_system_call(unlink((root / source).c_str()), source);
  } else {
    result =
        check_system_call(std::rename((root / source).c_str(), (root / target).c_str()), source);
  }
  if (!result) unverifiable_paths_.insert({source.parent_path(), target.parent_path()});
  if (result && !target.empty()) created_files_.push_back(target);
  return result;
}

}  // namespace cellfs::load
