#include "fileserver/calls/removed_directories.h"

#include <map>

namespace cellfs::fileserver {
namespace {

constexpr volume::RecordTable kTable = volume::RecordTable::kRemovedDirectories;

Result<pb::Node> parse_record(const std::string& value) {
  pb::Node directory;
  if (directory.ParseFromString(value)) return directory;
  return make_error(ErrorCode::kCorrupt, "malformed record of a removed directory");
}

}  // namespace

Result<> record_removed_directory(volume::Transaction& transaction,
                                  const volume::Inode& directory) {
  pb::Node record;
  *record.mutable_attributes() = directory.attributes();
  *record.mutable_acl() = directory.acl();
  if (volume::is_submission(directory))
    record.add_extended_attributes()->set_name(std::string(volume::kSubmissionAttribute));
  return transaction.set_record(kTable, directory.attributes().inode(), record.SerializeAsString());
}

Result<volume::AclPath> load_removed_acl_path(InodeSource& source, InodeId directory) {
  volume::AclPath path;
  while (path.size() <= volume::kMaxDirectoryDepth) {
    TRY_ASSIGN(const std::string value, source.get_record(kTable, std::to_underlying(directory)));
    if (!value.empty()) {
      TRY_ASSIGN(const pb::Node removed, parse_record(value));
      path.push_back(volume::get_directory_access(removed));
      directory = get_parent(removed);
      continue;
    }
    const Result<volume::AclPath> ancestors = source.get_acl_path(directory);
    if (ancestors) {
      path.insert(path.end(), ancestors->begin(), ancestors->end());
      volume::propagate_shares(path);
      return path;
    }
    // A reader may have seen the directory's removal between its two calls.
    TRY_ASSIGN(const std::string later, source.get_record(kTable, std::to_underlying(directory)));
    if (later.empty()) return ancestors;
  }
  return make_error(ErrorCode::kStale, "removed directories are nested too deeply");
}

// The records are one state, and a removed directory gets no new orphans.
Result<DirectoryRecords> list_directory_records(const volume::Volume& volume) {
  TRY_ASSIGN(const pb::VolumeRecords records, volume.list_records());
  std::map<InodeId, InodeId> parents;
  std::vector<InodeId> orphans;
  for (const pb::VolumeRecords::Record& record : records.records()) {
    if (record.table() == std::to_underlying(kTable)) {
      TRY_ASSIGN(const pb::Node removed, parse_record(record.value()));
      parents.emplace(InodeId{record.id()}, get_parent(removed));
    } else if (record.table() == std::to_underlying(volume::RecordTable::kOrphans)) {
      orphans.push_back(InodeId{record.id()});
    }
  }
  const size_t record_count = parents.size();
  const volume::Reader reader = volume.get_reader(volume::ReadMode::kBlocking);
  for (size_t index = 0; index < orphans.size() && !parents.empty(); ++index) {
    const Result<volume::InodePtr> file = reader.get_inode(orphans[index]);
    if (!file && file.error().code == ErrorCode::kStale) continue;
    TRY(file);
    InodeId directory = get_parent(**file);
    while (const auto entry = parents.extract(directory)) directory = entry.mapped();
  }
  DirectoryRecords result{.used_count = record_count - parents.size()};
  for (const auto& [directory, parent] : parents) result.unused_directories.push_back(directory);
  return result;
}

}  // namespace cellfs::fileserver
