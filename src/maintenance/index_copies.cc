#include "maintenance/index_copies.h"

#include <unistd.h>

#include "base/checksum.h"
#include "maintenance/file_owner.h"
#include "maintenance/pack.h"

namespace cellfs::maintenance {
namespace {

constexpr char kIndexExtension[] = ".index";
constexpr size_t kChecksumDigitCount = 16;

std::string prepend_checksum(std::string_view bytes) {
  return fmt::format("{:016x}{}", compute_checksum(bytes), bytes);
}

}  // namespace

Result<> IndexCopies::save_index(const pb::PackIndex& index) const {
  if (index.dumps().empty()) return {};
  const Path path = get_pack_path(directory_, index.dumps(0).pack_id(), kIndexExtension);
  const std::string contents = prepend_checksum(index.SerializeAsString());
  if (read_file(path).value_or("") == contents) return {};
  TRY(make_repository_directory(directory_));
  return write_repository_file(path, contents);
}

Result<pb::PackIndex> IndexCopies::read_index(uint64_t pack_id) const {
  const Path path = get_pack_path(directory_, pack_id, kIndexExtension);
  TRY_ASSIGN(const std::string contents, read_file(path));
  const std::string body = contents.substr(std::min(kChecksumDigitCount, contents.size()));
  pb::PackIndex index;
  if (contents == prepend_checksum(body) && index.ParseFromString(body)) return index;
  return make_error(ErrorCode::kCorrupt, "{} is damaged", path.string());
}

Result<> IndexCopies::remove_index(uint64_t pack_id) const {
  const Path path = get_pack_path(directory_, pack_id, kIndexExtension);
  if (::unlink(path.c_str()) == 0) return sync_directory(directory_);
  if (errno == ENOENT) return {};
  return make_system_error(errno, "cannot remove " + path.string());
}

std::vector<uint64_t> IndexCopies::list_pack_ids() const {
  std::vector<uint64_t> pack_ids;
  std::error_code ignored;  // A repository of release 0.1.0 lacks the directory.
  for (const auto& entry : std::filesystem::directory_iterator(directory_, ignored)) {
    if (entry.path().extension() == kIndexExtension)
      pack_ids.push_back(std::strtoull(entry.path().stem().c_str(), nullptr, 16));
  }
  return pack_ids;
}

}  // namespace cellfs::maintenance
