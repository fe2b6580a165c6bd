#include "fileserver/audit/audit_query.h"

#include <unordered_map>
#include <unordered_set>

#include "fileserver/audit/audit_log.h"
#include "store/background_work.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kMaxPathBytes = 4096;
constexpr size_t kPageSize = 4096;

bool may_see_names(const auth::Identity& caller, const PrivateOwners& owners) {
  return caller.has_role(pb::ROLE_ADMINISTRATOR) || std::ranges::all_of(owners, [&](int32_t owner) {
           return caller.matches_principal(PrincipalId{owner});
         });
}

// A directory does not store its name, and finding it is too slow for a mutation. So a record has
// only the directory's inode, and its path at that time follows from the live volume and from
// undoing the later records.
class PathResolver {
 public:
  PathResolver(const volume::Volume& volume, const auth::Identity& caller)
      : reader_(volume.get_reader(volume::ReadMode::kBlocking)), caller_(caller) {}

  void return_to_present() { former_links_.clear(); }

  void undo_record(const pb::FileAuditRecord& record) {
    const bool is_visible = may_see_names(caller_, record.private_owners());
    const auto undo_name = [&](uint64_t child, uint64_t directory, const std::string& name) {
      if (child != 0) former_links_[child] = is_visible ? Link{directory, name} : Link{};
    };
    undo_name(record.subdirectory(), record.directory(), record.name());
    undo_name(record.target_subdirectory(), record.target_directory(), record.target_name());
  }

  // Starts with "<directory N>" instead of a slash if the rest is unknown or too long.
  Result<std::string> get_path(uint64_t directory, const std::string& name) {
    std::string path = name.empty() ? "" : "/" + name;
    while (InodeId{directory} != kRootInode) {
      TRY_ASSIGN(const Link link, find_link(directory));
      if (link.parent == 0 || path.size() + link.name.size() >= kMaxPathBytes)
        return fmt::format("<directory {}>{}", directory, path);
      path.insert(0, "/" + link.name);
      directory = link.parent;
    }
    return path.empty() ? "/" : path;
  }

 private:
  struct Link {
    uint64_t parent = 0;  // 0: unknown.
    std::string name;
  };

  Result<Link> find_link(uint64_t directory) {
    if (const auto former = former_links_.find(directory); former != former_links_.end())
      return former->second;
    if (!live_links_.contains(directory)) {
      const Result<> loaded = load_siblings(InodeId{directory});
      if (!loaded && loaded.error().code != ErrorCode::kStale) TRY(loaded);
    }
    return live_links_[directory];
  }

  Result<> load_siblings(InodeId directory) {
    TRY_ASSIGN(const volume::InodePtr inode, reader_.get_inode(directory));
    const uint64_t parent = inode->attributes().parent();
    if (!listed_parents_.insert(parent).second) return {};
    TRY_ASSIGN(const volume::AclPath path, reader_.get_acl_path(InodeId{parent}));
    PrivateOwners owners;
    add_private_owners(path, owners);
    if (!may_see_names(caller_, owners)) return {};
    for (std::string after_name;;) {
      TRY_ASSIGN(const auto listing,
                 reader_.list_directory(InodeId{parent}, after_name, kPageSize));
      for (const volume::Entry& entry : listing.entries) {
        if (entry.type == pb::FILE_TYPE_DIRECTORY)
          live_links_.try_emplace(std::to_underlying(entry.inode), Link{parent, entry.name});
      }
      if (listing.is_complete) return {};
      after_name = listing.entries.back().name;
      store::yield_to_users();
    }
  }

  volume::Reader reader_;
  const auth::Identity& caller_;
  std::unordered_map<uint64_t, Link> former_links_;
  std::unordered_map<uint64_t, Link> live_links_;
  std::unordered_set<uint64_t> listed_parents_;
};

bool is_within(std::string_view path, std::string_view tree) {
  return path.starts_with(tree) &&
         (tree == "/" || path.size() == tree.size() || path[tree.size()] == '/');
}

bool concerns_path(const pb::FileAuditEvent& event, const std::string& selected_path) {
  const auto is_related = [&](const std::string& path) {
    return !path.empty() && (is_within(path, selected_path) || is_within(selected_path, path));
  };
  return selected_path.empty() || is_related(event.path()) || is_related(event.target_path());
}

Result<pb::FileAuditEvent> make_event(const AuditLog::Entry& entry, const auth::Identity& caller,
                                      PathResolver& paths) {
  const pb::FileAuditRecord& record = entry.record;
  pb::FileAuditEvent event;
  event.set_user(std::to_underlying(entry.user));
  event.set_is_directory(record.subdirectory() != 0 || record.name().empty());
  pb::FileAuditRecord& shown = *event.mutable_record();
  shown.set_action(record.action());
  shown.set_time_ns(record.time_ns());
  shown.set_volume_version(record.volume_version());
  shown.set_client(record.client());
  if (!may_see_names(caller, record.private_owners())) return event;
  if (record.has_acl()) *shown.mutable_acl() = record.acl();
  TRY_ASSIGN(*event.mutable_path(), paths.get_path(record.directory(), record.name()));
  if (record.target_directory() == 0) return event;
  TRY_ASSIGN(*event.mutable_target_path(),
             paths.get_path(record.target_directory(), record.target_name()));
  return event;
}

}  // namespace

void add_private_owners(const volume::AclPath& path, PrivateOwners& owners) {
  for (const volume::DirectoryAccess& access : path) {
    const int32_t owner = std::to_underlying(access.owner);
    if (access.is_private && !access.is_root && !access.is_submission &&
        std::ranges::count(owners, owner) == 0) {
      owners.Add(owner);
    }
  }
}

Result<pb::ListFileAudit::Reply> query_audit_log(const volume::Volume& volume,
                                                 const auth::Identity& caller,
                                                 const pb::ListFileAudit::Request& request,
                                                 size_t max_bytes) {
  if (request.user() != 0) {
    TRY_ASSIGN(const bool has_records, has_audit_records(volume, PrincipalId{request.user()}));
    if (!has_records) return {};
  }
  const auto is_selected = [&](PrincipalId user) {
    return request.user() == 0 || PrincipalId{request.user()} == user;
  };
  const volume::VolumeInfo info = volume.get_info();
  const std::string& name = info.metadata->volume().name();
  AuditPosition end = request.has_before() ? get_audit_position(request.before())
                                           : AuditPosition{UINT64_MAX, INT64_MAX};
  PathResolver paths(volume, caller);
  const auto list_events = [&]() -> Result<pb::ListFileAudit::Reply> {
    TRY_ASSIGN(const AuditLog log, load_audit_log(volume));
    pb::ListFileAudit::Reply reply;
    for (const auto& [user, time_ns] : log.expiry_times_ns) {
      if (!is_selected(user) || request.has_before()) continue;
      pb::ListFileAudit::Expiry& expiry = *reply.add_expiries();
      expiry.set_volume(name);
      expiry.set_user(std::to_underlying(user));
      expiry.set_time_ns(time_ns);
    }
    if (!log.entries.empty()) {
      const auto [version, time_ns] = get_audit_position(log.entries.front().record);
      end = std::min(end, {version, time_ns + 1});
    }
    paths.return_to_present();
    size_t byte_count = 0;
    for (const AuditLog::Entry& entry : log.entries) {
      if (std::cmp_greater_equal(reply.events_size(), request.max_count())) break;
      paths.undo_record(entry.record);
      if (!is_selected(entry.user) || get_audit_position(entry.record) >= end) continue;
      TRY_ASSIGN(pb::FileAuditEvent event, make_event(entry, caller, paths));
      if (!concerns_path(event, request.path())) continue;
      event.set_volume(name);
      byte_count += (*reply.add_events() = std::move(event)).ByteSizeLong();
      if (byte_count < max_bytes) continue;
      reply.mutable_before()->set_volume_version(entry.record.volume_version());
      reply.mutable_before()->set_time_ns(entry.record.time_ns());
      break;
    }
    return reply;
  };
  TRY_ASSIGN(auto reply, list_events());
  if (volume.get_info().usage.version == info.usage.version) return reply;
  // `paths` has read names that are newer than the log. Now the log has the records that undo them.
  return list_events();
}

}  // namespace cellfs::fileserver
