#include "maintenance/dump_writer.h"

namespace cellfs::maintenance {

Result<> PackBatcher::add_dump(const pb::DumpEntry& entry, std::string_view blocks) {
  const std::lock_guard lock(mutex_);
  if (!pack_) {
    TRY_ASSIGN(pack_, repository_.create_pack());
  }
  TRY(pack_->add_dump(entry, blocks));
  return pack_->get_size() < kSharedPackBytes ? Result<>() : flush_locked();
}

Result<> PackBatcher::commit_pack(PackWriter& pack) {
  TRY(repository_.commit_pack(pack));
  committed_bytes_ += pack.get_size();
  return {};
}

Result<> PackBatcher::flush() {
  const std::lock_guard lock(mutex_);
  return flush_locked();
}

Result<> PackBatcher::flush_locked() {
  if (const auto pack = std::exchange(pack_, nullptr); pack && flush_result_)
    flush_result_ = commit_pack(*pack);
  return flush_result_;
}

Result<> DumpWriter::write_chunk(std::string_view chunk) {
  if (own_pack_) return own_pack_->append_blocks(compress_block(chunk));
  blocks_ += compress_block(chunk);
  if (blocks_.size() <= kMaxSharedDumpBytes) return {};
  TRY_ASSIGN(own_pack_, batcher_.get_repository().create_pack());
  return own_pack_->append_blocks(std::exchange(blocks_, {}));
}

Result<> DumpWriter::finish(const pb::DumpEntry& entry) {
  if (!own_pack_) return batcher_.add_dump(entry, blocks_);
  TRY(own_pack_->add_dump(entry, {}));
  return batcher_.commit_pack(*own_pack_);
}

}  // namespace cellfs::maintenance
