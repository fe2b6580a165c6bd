#include "base/names.h"

#include <algorithm>

namespace cellfs {
namespace {

constexpr size_t kMaxEntryNameBytes = 128;
constexpr size_t kMaxSnapshotNameBytes = 64;

Result<> validate_name(std::string_view kind, std::string_view name,
                       std::string_view extra_characters) {
  if (name.size() > kMaxEntryNameBytes) {
    return make_error(ErrorCode::kNameTooLong, "the {} name has {} bytes; the limit is {}", kind,
                      name.size(), kMaxEntryNameBytes);
  }
  const auto is_allowed = [&](unsigned char character) {
    return (character < 128 && std::isalnum(character) != 0) ||
           std::string_view("._-").contains(static_cast<char>(character)) ||
           extra_characters.contains(static_cast<char>(character));
  };
  if (!std::ranges::all_of(name, is_allowed) || name.starts_with('-') || name.starts_with('.') ||
      name.find_first_not_of("0123456789") == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid {} name '{}': expected ASCII letters, digits or '._-{}', not only "
                      "digits and not starting with '-' or '.'",
                      kind, name, extra_characters);
  }
  return {};
}

}  // namespace

Result<> validate_volume_name(std::string_view name) {
  TRY(validate_name("volume", name, "+@"));
  if (!name.ends_with(".readonly") && !name.ends_with(".backup")) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid volume name '{}': .readonly and .backup are reserved suffixes", name);
}

Result<> validate_user_name(std::string_view name) { return validate_name("user", name, "@/"); }

Result<> validate_group_name(std::string_view name) { return validate_name("group", name, "@/:"); }

Result<> validate_job_name(std::string_view name) { return validate_name("job token", name, ""); }

Result<> validate_snapshot_name(std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("._-").contains(character);
  };
  if (!name.empty() && name.size() <= kMaxSnapshotNameBytes && name[0] != '.' &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "snapshot name '{:.100}' must have 1 to {} letters, digits, '.', '_' or '-', and "
      "not start with '.'",
      name, kMaxSnapshotNameBytes);
}

std::string make_recovered_name(int64_t id) { return fmt::format("recovered.{}", id); }

}  // namespace cellfs
