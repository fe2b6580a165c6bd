// A second copy of each pack's index, from which a rebuilt catalog learns of deleted packs.
#pragma once

#include <vector>

#include "base/file.h"
#include "proto/repository.pb.h"

namespace cellfs::maintenance {

// Blocking and thread-safe.
class IndexCopies {
 public:
  explicit IndexCopies(const Path& repository_directory)
      : directory_(repository_directory / "indexes") {}

  // Writes nothing if the stored copy equals `index`.
  [[nodiscard]] Result<> save_index(const pb::PackIndex& index) const;
  // kCorrupt if the copy is damaged.
  Result<pb::PackIndex> read_index(uint64_t pack_id) const;
  // Succeeds if there is no copy.
  [[nodiscard]] Result<> remove_index(uint64_t pack_id) const;
  std::vector<uint64_t> list_pack_ids() const;

 private:
  Path directory_;
};

}  // namespace cellfs::maintenance
