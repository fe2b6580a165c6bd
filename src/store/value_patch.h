// A directory changes one entry in a node of up to 2 KiB, so most of a put would repeat the key's
// previous value. The log has a patch instead: the checksum of that base, the new size, and the new
// value compressed with the base as its dictionary.
#pragma once

#include <array>
#include <atomic>
#include <unordered_map>

#include "store/batch.h"
#include "store/tables/table_set.h"

namespace cellfs::store {

// Decides between a put and a patch. A key's first value after a checkpoint is a put, so a replay
// reads the tables only for the commits that were in flight at the checkpoint. Thread-safe.
class PatchEncoder {
 public:
  // `get_base` returns the key's value after all batches that will commit before `batch`.
  void replace_value(Batch& batch, std::string_view key, std::string value, const auto& get_base) {
    const std::optional<uint32_t> previous_hash =
        value.size() < kMinPatchedBytes ? std::nullopt : record_value(key, value);
    if (!previous_hash) return batch.put(key, value);
    add_patch(batch, key, get_base(), *previous_hash, std::move(value));
  }

  void forget_keys() { ++checkpoint_count_; }

  static constexpr size_t kMinPatchedBytes = 384;  // Smaller values are never a base either.

 private:
  // Returns the hash of the key's previously recorded value.
  std::optional<uint32_t> record_value(std::string_view key, std::string_view value);
  static void add_patch(Batch& batch, std::string_view key, std::string_view base,
                        uint32_t previous_hash, std::string value);

  std::atomic<uint64_t> checkpoint_count_ = 0;
  std::array<std::atomic<uint64_t>, 16'384>
      hashes_{};  // Half of each is of the key, half of the value.
};

// Turns the patches of a replay into puts. Blocks. Not thread-safe.
class PatchDecoder {
 public:
  explicit PatchDecoder(TableSet& tables) : tables_(tables) {}

  // `may_be_stored` says that the tables have these operations already, as after a crash during a
  // checkpoint. A patch then need not match its base.
  Result<std::string> expand_patches(std::string_view operations, bool may_be_stored);

 private:
  TableSet& tables_;
  std::unordered_map<std::string, std::string> bases_;  // The latest large value of each key.
};

}  // namespace cellfs::store
