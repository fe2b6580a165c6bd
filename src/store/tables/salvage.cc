#include "store/tables/salvage.h"

#include <rocksdb/sst_file_reader.h>

#include <set>

#include "store/encoding.h"
#include "store/key_range.h"

namespace cellfs::store {
namespace {

// The first bytes of a key as a number, so that the key space can be bisected.
using KeyNumber = unsigned __int128;
constexpr size_t kKeyNumberBytes = 15;

KeyNumber to_number(std::string key) {
  key.resize(kKeyNumberBytes);
  KeyNumber number = 0;
  for (const char byte : key) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

std::string to_key(KeyNumber number) {
  std::string key(kKeyNumberBytes, '\0');
  for (auto byte = key.rbegin(); byte != key.rend(); ++byte, number >>= 8)
    *byte = static_cast<char>(number);
  return key;
}

class Salvager {
 public:
  Salvager(rocksdb::DB& damaged, rocksdb::DB& output) : damaged_(damaged), output_(output) {}

  Result<> salvage_table(const rocksdb::LiveFileMetaData& table) {
    KeyRange unread{table.smallestkey, get_successor(table.largestkey)};
    rocksdb::SstFileReader reader(damaged_.GetOptions());
    std::unique_ptr<rocksdb::Iterator> iterator;
    if (reader.Open(table.db_path + table.name).ok()) iterator = seek_table(reader, unread.begin);
    while (iterator) {
      for (; iterator->Valid(); iterator->Next()) {
        TRY(copy_key(iterator->key().ToString()));
        unread.begin = get_successor(iterator->key().ToStringView());
      }
      if (iterator->status().ok()) return {};
      iterator = skip_damage(reader, unread);
      if (!iterator->Valid()) break;
      add_lost_range({unread.begin, iterator->key().ToString()});
    }
    add_lost_range(unread);
    return {};
  }

  pb::SalvageReport take_report() {
    report_.mutable_prefixes()->Add(prefixes_.begin(), prefixes_.end());
    return std::move(report_);
  }

 private:
  static std::unique_ptr<rocksdb::Iterator> seek_table(rocksdb::SstFileReader& reader,
                                                       const std::string& key) {
    std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator({}));
    iterator->Seek(key);
    return iterator;
  }

  // Finds the first readable key after the damage at range.begin, by galloping and bisection.
  static std::unique_ptr<rocksdb::Iterator> skip_damage(rocksdb::SstFileReader& reader,
                                                        const KeyRange& range) {
    const KeyNumber limit = to_number(range.end) + 1;
    const auto is_damaged = [&](KeyNumber number) {
      return number < limit && !seek_table(reader, to_key(number))->status().ok();
    };
    KeyNumber last_damaged = to_number(range.begin);
    KeyNumber step = 1;
    for (; is_damaged(last_damaged + step); step *= 2) last_damaged += step;
    for (; step > 0; step /= 2) {
      if (is_damaged(last_damaged + step)) last_damaged += step;
    }
    return seek_table(reader, to_key(last_damaged + 1));
  }

  // A lookup passes a newer table's damaged block only if that table's filter excludes the key.
  Result<> copy_key(const std::string& key) {
    std::string value;
    const rocksdb::Status status = damaged_.Get({}, key, &value);
    if (!status.ok()) {
      if (!status.IsNotFound()) add_lost_range({key, get_successor(key)});
      return {};
    }
    std::string_view rest = key;
    prefixes_.insert(take_ordered(rest));
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    return to_result(output_.Put(options, key, value));
  }

  void add_lost_range(const KeyRange& range) {
    pb::SalvageReport::Range& lost = *report_.add_lost_ranges();
    lost.set_begin(range.begin);
    lost.set_end(range.end);
  }

  rocksdb::DB& damaged_;
  rocksdb::DB& output_;
  pb::SalvageReport report_;
  std::set<uint64_t> prefixes_;
};

}  // namespace

Result<pb::SalvageReport> salvage_database(rocksdb::DB& damaged, rocksdb::DB& output) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  damaged.GetLiveFilesMetaData(&tables);
  Salvager salvager(damaged, output);
  for (const rocksdb::LiveFileMetaData& table : tables) TRY(salvager.salvage_table(table));
  return salvager.take_report();
}

}  // namespace cellfs::store
