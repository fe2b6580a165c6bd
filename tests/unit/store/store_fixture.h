#pragma once

#include <map>
#include <random>

#include "base/checksum.h"
#include "store/cursor.h"
#include "store/store.h"
#include "support/file_damage.h"

namespace cellfs::store {

using Contents = std::map<std::string, std::string>;

inline std::string make_key(uint64_t number, uint64_t prefix = 1) {
  std::string key;
  append_ordered(key, prefix);
  append_ordered(key, number);
  return key;
}

class StoreFixture : public ::testing::Test {
 protected:
  StoreFixture() { open_store(); }

  void open_store() {
    store_.reset();
    store_ = get_value(Store::open(options_));
    ASSERT_OK(store_->write_checkpoint());  // The next one is due in an hour.
  }

  // Leaves the directory as a kill would: without a final checkpoint.
  void crash_store() {
    const Path copy = directory_.get_path() / "copy";
    std::error_code error;
    const auto read_checkpoint = [&] {
      return get_value(read_file(options_.directory / "checkpoint"));
    };
    std::string checkpoint;
    do {  // A background thread may remove a file, or finish a checkpoint, during the copy.
      checkpoint = read_checkpoint();
      std::filesystem::remove_all(copy);
      std::filesystem::copy(options_.directory, copy, std::filesystem::copy_options::recursive,
                            error);
    } while (error == std::errc::no_such_file_or_directory || checkpoint != read_checkpoint());
    store_.reset();
    std::filesystem::remove_all(options_.directory);
    std::filesystem::rename(copy, options_.directory);
  }

  Result<> put_value(uint64_t number, std::string_view value) {
    Batch batch;
    batch.put(make_key(number), value);
    return store_->commit_and_wait(std::move(batch));
  }

  BlobPointer add_blob(Batch& batch, Stream stream, std::string_view data) {
    const BlobPointer blob = store_->append_blob(batch, stream, {}, data, compute_checksum(data));
    batch.retain_blob(blob);
    return blob;
  }

  BlobPointer put_blob(uint64_t number, Stream stream, std::string_view data) {
    Batch batch;
    const BlobPointer blob = add_blob(batch, stream, data);
    batch.put(make_key(number), "blob");
    EXPECT_OK(store_->commit_and_wait(std::move(batch)));
    return blob;
  }

  Result<std::string> read_blob(const BlobPointer& blob) {
    std::string data(blob.size, '\0');
    TRY(store_->get_blob_reader().read_blobs({{{blob, 0, data}}}, CachePolicy::kBypass));
    return data;
  }

  Contents read_contents(size_t page_size = 128) {
    Contents contents;
    Cursor cursor(store_->get_index(), {make_key(0), make_key(UINT64_MAX)}, page_size);
    while (const KeyValue* entry = get_value(cursor.read_next())) {
      EXPECT_TRUE(contents.empty() || contents.rbegin()->first < entry->key);
      contents[entry->key] = entry->value;
    }
    return contents;
  }

  TemporaryDirectory directory_;
  StoreOptions options_{
      .directory = directory_.get_path() / "store", .cache_bytes = 0, .checkpoint_interval = 1h};
  std::unique_ptr<Store> store_;
};

}  // namespace cellfs::store
