#include "store/value_patch.h"

#include <lz4.h>

#include "base/checksum.h"

namespace cellfs::store {
namespace {

struct [[gnu::packed]] PatchHeader {
  uint64_t base_checksum = 0;
  uint32_t value_size = 0;
};

int get_size(std::string_view bytes) { return static_cast<int>(bytes.size()); }

Result<std::string> decompress_value(std::string_view block, std::string_view base, size_t size) {
  std::string value(size, '\0');
  if (LZ4_decompress_safe_usingDict(block.data(), value.data(), get_size(block), get_size(value),
                                    base.data(), get_size(base)) != get_size(value)) {
    return make_error(ErrorCode::kCorrupt, "a patch in the log is malformed");
  }
  return value;
}

}  // namespace

std::optional<uint32_t> PatchEncoder::record_value(std::string_view key, std::string_view value) {
  const uint64_t key_hash = compute_checksum(key, checkpoint_count_);
  const uint64_t entry = (key_hash >> 32 << 32) | static_cast<uint32_t>(compute_checksum(value));
  const uint64_t previous =
      hashes_[key_hash % hashes_.size()].exchange(entry, std::memory_order_relaxed);
  if (previous >> 32 != entry >> 32) return std::nullopt;
  return static_cast<uint32_t>(previous);
}

void PatchEncoder::add_patch(Batch& batch, std::string_view key, std::string_view base,
                             uint32_t previous_hash, std::string value) {
  const PatchHeader header{compute_checksum(base), static_cast<uint32_t>(value.size())};
  if (base.size() < kMinPatchedBytes ||
      static_cast<uint32_t>(header.base_checksum) != previous_hash)
    return batch.put(key, value);
  std::string patch(as_bytes(header));
  patch.resize(value.size() / 2);  // A larger patch is not worth its decoding.
  LZ4_stream_t stream;
  LZ4_initStream(&stream, sizeof(stream));
  LZ4_loadDict(&stream, base.data(), get_size(base));
  const int size = LZ4_compress_fast_continue(
      &stream, value.data(), &patch[sizeof(PatchHeader)], get_size(value),
      get_size(patch) - static_cast<int>(sizeof(PatchHeader)), /*acceleration=*/1);
  if (size == 0) return batch.put(key, value);
  patch.resize(sizeof(PatchHeader) + size);
  batch.patch(key, patch, std::move(value));
}

Result<std::string> PatchDecoder::expand_patches(std::string_view operations, bool may_be_stored) {
  std::string expanded;
  while (!operations.empty()) {
    Operation operation = take_operation(operations);
    if (operation.type != OperationType::kPatch) {
      if (operation.value.size() >= PatchEncoder::kMinPatchedBytes)
        bases_[std::string(operation.key)] = operation.value;
      append_operation(expanded, operation);
      continue;
    }
    auto entry = bases_.find(std::string(operation.key));
    if (entry == bases_.end()) {
      TRY_ASSIGN(std::optional<std::string> stored, tables_.get(operation.key));
      // A later commit has erased the key, or a salvage has lost it and reports that.
      if (!stored) continue;
      entry = bases_.emplace(operation.key, *std::move(stored)).first;
    }
    std::string& base = entry->second;
    const auto header = take_fixed<PatchHeader>(operation.value);
    if (header.base_checksum == compute_checksum(base)) {
      TRY_ASSIGN(base, decompress_value(operation.value, base, header.value_size));
    } else if (!may_be_stored) {
      return make_error(ErrorCode::kCorrupt, "a patch in the log does not match its key's value");
    }
    // Also puts a value that the tables are ahead with, because their mirror may not be.
    append_operation(expanded, {OperationType::kPut, operation.key, base});
  }
  return expanded;
}

}  // namespace cellfs::store
