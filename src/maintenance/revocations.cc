#include "maintenance/revocations.h"

#include <set>

#include "base/limits.h"
#include "proto/access.pb.h"

namespace cellfs::maintenance {
namespace {

constexpr int kMaxEntryCount = 4096;  // Of one call, besides the ancestors of its first entry.
constexpr size_t kMaxEntryBytes = kMiB;

// Sends a tree in preorder. Each call begins with the ancestors of its first entry.
class RestrictionQuery {
 public:
  RestrictionQuery(Tool& tool, const pb::VolumeEntry& volume, const pb::StreamHeader& dump)
      : tool_(tool), server_(volume.server()) {
    request_.set_volume_id(volume.id());
    *request_.mutable_dump() = dump;
  }

  // `depth` is the number of the entry's ancestors.
  void add_entry(size_t depth, const std::string& name, const pb::StreamInode& inode) {
    path_.resize(depth);
    if (request_.entries().empty()) request_.mutable_entries()->Add(path_.begin(), path_.end());
    pb::ApplyRevocations::Entry& entry = *request_.add_entries();
    if (depth > 0) entry.set_directory(path_.back().inode().attributes().inode());
    entry.set_name(name);
    *entry.mutable_inode()->mutable_attributes() = inode.attributes();
    *entry.mutable_inode()->mutable_acl() = inode.acl();
    byte_count_ += entry.ByteSizeLong();
    path_.push_back(entry);
  }

  bool is_full() const {
    return request_.entries_size() >= kMaxEntryCount || byte_count_ >= kMaxEntryBytes;
  }

  Task<Result<>> send_entries(Restrictions& restrictions) {
    CO_TRY_ASSIGN(const auto reply, co_await tool_.call<pb::ApplyRevocations>(server_, request_));
    for (const pb::StreamInode& inode : reply.restricted_inodes())
      restrictions[inode.attributes().inode()] = inode;
    request_.clear_entries();
    byte_count_ = 0;
    co_return {};
  }

 private:
  Tool& tool_;
  std::string server_;
  pb::ApplyRevocations::Request request_;
  size_t byte_count_ = 0;
  std::vector<pb::ApplyRevocations::Entry> path_;  // To the last entry.
};

Task<Result<>> query_tree(RestrictionQuery& query, const DumpTree& tree,
                          const std::vector<std::string>& names, Restrictions& restrictions) {
  struct Pending {
    size_t depth;
    std::string name;
    uint64_t inode;
  };
  std::set<uint64_t> directories;  // A damaged volume may have a cycle.
  for (std::vector<Pending> stack = {{0, "", std::to_underlying(kRootInode)}}; !stack.empty();) {
    const auto [depth, name, inode] = std::move(stack.back());
    stack.pop_back();
    if (query.is_full()) CO_TRY(co_await query.send_entries(restrictions));
    const DumpNode& node = get_dump_node(tree, inode);
    query.add_entry(depth, name, node.inode);
    if (node.children.empty() || !directories.insert(inode).second) continue;
    for (const auto& [child_name, child] : node.children) {
      if (depth >= names.size() || child_name == names[depth])
        stack.push_back({depth + 1, child_name, child});
    }
  }
  co_return co_await query.send_entries(restrictions);
}

class RestrictedSource : public stream::RecordSource {
 public:
  RestrictedSource(stream::RecordSource& source, int32_t owner, Restrictions restrictions)
      : source_(source), owner_(owner), restrictions_(std::move(restrictions)) {}

  Result<std::optional<pb::StreamRecord>> read_record() override {
    TRY_ASSIGN(auto record, source_.read_record());
    if (record && record->has_header())
      record->mutable_header()->mutable_settings()->set_owner(owner_);
    if (record && record->has_inode()) apply_restrictions(restrictions_, *record->mutable_inode());
    return record;
  }

 private:
  stream::RecordSource& source_;
  int32_t owner_;
  Restrictions restrictions_;
};

}  // namespace

Task<Result<std::optional<pb::VolumeEntry>>> find_dumped_volume(Tool& tool,
                                                                const pb::StreamHeader& dump) {
  // Restoring files needs no majority.
  constexpr auto kConsistency = client::Consistency::kAnyMember;
  client::LocationClient& location = tool.get_location();
  for (const bool selects_id : {true, false}) {
    const auto lookup = co_await (
        selects_id
            ? location.lookup_volume(VolumeId{dump.volume_id()}, kConsistency, tool.get_deadline())
            : location.lookup_volume(dump.volume_name(), kConsistency, tool.get_deadline()));
    if (!lookup && lookup.error().code == ErrorCode::kNoSuchVolume) continue;
    CO_TRY(lookup);
    // IDs repeat in another cell, and a name can pass to another person.
    const pb::VolumeEntry& entry = lookup->volume();
    const int32_t owner = dump.settings().owner();
    if (entry.settings().owner() == owner || entry.settings().former_owner() == owner ||
        (selects_id && entry.name() == dump.volume_name())) {
      co_return entry;
    }
  }
  co_return std::nullopt;
}

Task<Result<Restrictions>> fetch_restrictions(Tool& tool, const pb::VolumeEntry& volume,
                                              const pb::StreamHeader& dump, const DumpTree& tree,
                                              std::string volume_path) {
  RestrictionQuery query(tool, volume, dump);
  Restrictions restrictions;
  const Result<> result = co_await query_tree(query, tree, split_path(volume_path), restrictions);
  if (result) co_return restrictions;
  co_return make_error(result.error().code,
                       "cannot learn what access volume {} has revoked since the backup: {}. With "
                       "--restore-access, everyone gets the access that the backup gave",
                       volume.name(), result.error().message);
}

void apply_restrictions(const Restrictions& restrictions, pb::StreamInode& inode) {
  const auto entry = restrictions.find(inode.attributes().inode());
  if (entry == restrictions.end()) return;
  const pb::StreamInode& restricted = entry->second;
  inode.mutable_attributes()->set_mode(restricted.attributes().mode());
  inode.mutable_attributes()->set_owner(restricted.attributes().owner());
  if (inode.has_acl()) *inode.mutable_acl() = restricted.acl();
}

std::unique_ptr<stream::RecordSource> restrict_stream(stream::RecordSource& source,
                                                      const pb::VolumeEntry& volume,
                                                      Restrictions restrictions) {
  return std::make_unique<RestrictedSource>(source, volume.settings().owner(),
                                            std::move(restrictions));
}

}  // namespace cellfs::maintenance
