#include "maintenance/pack_spill.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/limits.h"
#include "maintenance/dump_writer.h"
#include "maintenance/file_owner.h"
#include "maintenance/space_reserve.h"

namespace cellfs::maintenance {
namespace {

Result<> copy_file_durably(const Path& source_path, const Path& target_path) {
  TRY_ASSIGN(const File source, File::open(source_path, O_RDONLY));
  TRY_ASSIGN(const ReplacementFile target, ReplacementFile::create(target_path));
  TRY(inherit_owner(target.get_file()));
  std::string buffer(kMiB, '\0');
  while (true) {
    TRY_ASSIGN(const size_t size, source.read(buffer));
    if (size == 0) return target.commit();
    TRY(target.get_file().write({buffer.data(), size}));
  }
}

// The name of a pack's replacement until it is complete. Removes what a crash has left there.
Path prepare_staging_path(const Repository& repository) {
  Path path = repository.get_pack_directory() / "staged";
  ::unlink(path.c_str());
  return path;
}

Result<> replace_pack(const Path& staging_path, const Path& pack_path) {
  if (std::rename(staging_path.c_str(), pack_path.c_str()) != 0)
    return make_system_error(errno, "cannot replace " + pack_path.string());
  return sync_directory(pack_path.parent_path());
}

// A merged dump is no larger than its inputs. One shared pack is written while one is compacted.
Result<uint64_t> compute_merge_bytes(Catalog& catalog) {
  uint64_t max_volume_bytes = 0;
  uint64_t shared_bytes = 0;
  TRY_ASSIGN(const auto volume_ids, catalog.list_volume_ids());
  for (const uint64_t volume_id : volume_ids) {
    TRY_ASSIGN(const History history, catalog.list_volume_dumps(volume_id));
    uint64_t volume_bytes = 0;
    for (const pb::DumpEntry& dump : history) {
      volume_bytes += dump.length();
      if (dump.length() <= kMaxSharedDumpBytes) shared_bytes += dump.length();
    }
    max_volume_bytes = std::max(max_volume_bytes, volume_bytes);
  }
  return max_volume_bytes + std::min(shared_bytes, 2 * kSharedPackBytes) + kMiB;
}

}  // namespace

Result<> spill_packs(const Repository& repository, const Path& spill_directory) {
  TRY(File::open(spill_directory, O_RDONLY | O_DIRECTORY));
  TRY_ASSIGN(const uint64_t required_bytes, compute_merge_bytes(repository.get_catalog()));
  TRY_ASSIGN(const auto pack_ids, repository.list_pack_files());
  const SpaceReserve reserve(repository.get_directory());
  for (const uint64_t pack_id : pack_ids) {
    if (reserve.get_available_bytes() >= required_bytes) break;
    const Path pack_path = get_pack_path(repository.get_pack_directory(), pack_id);
    if (std::filesystem::is_symlink(pack_path)) continue;
    const Path spilled_path =
        get_pack_path(std::filesystem::absolute(spill_directory), pack_id, kSpilledPackExtension);
    const Path staging_path = prepare_staging_path(repository);
    if (::symlink(spilled_path.c_str(), staging_path.c_str()) != 0)
      return make_system_error(errno, "cannot create the link " + staging_path.string());
    TRY(copy_file_durably(pack_path, spilled_path));
    TRY(replace_pack(staging_path, pack_path));
  }
  return {};
}

Result<> retrieve_spilled_packs(const Repository& repository) {
  TRY_ASSIGN(const auto pack_ids, repository.list_pack_files());
  const Path staging_path = prepare_staging_path(repository);
  for (const uint64_t pack_id : pack_ids) {
    const Path pack_path = get_pack_path(repository.get_pack_directory(), pack_id);
    const std::optional<Path> spilled_path = find_spilled_path(pack_path);
    if (!spilled_path) continue;
    if (const Result<> copied = copy_file_durably(*spilled_path, staging_path); !copied) {
      return add_context(copied.error(),
                         fmt::format("the repository needs {} until pruning can move it back",
                                     spilled_path->string()));
    }
    TRY(replace_pack(staging_path, pack_path));
    ::unlink(spilled_path->c_str());
  }
  return {};
}

}  // namespace cellfs::maintenance
