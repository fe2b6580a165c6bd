#include "mount/shared_access.h"

#include "mount/caller_calls.h"
#include "mount/name_space.h"
#include "mount/thread_state.h"

namespace cellfs::mount {
namespace {

bool is_exempt(const Request& request) {
  return !request.mount.options.is_shared || request.get_caller().uid == 0;
}

bool is_owner(const Request& request, const pb::Attributes& attributes) {
  return request.mount.owners.map_owner(attributes.owner()) == request.get_caller().uid;
}

Result<> require_owner(const Request& request, const pb::Attributes& attributes) {
  const pid_t caller = request.get_caller().pid;
  if (is_owner(request, attributes) ||
      (is_in_own_user_namespace(caller) && has_owner_override(caller))) {
    return {};
  }
  return make_error(ErrorCode::kNotPermitted, "user {} does not own inode {}",
                    request.get_caller().uid, attributes.inode());
}

int get_mode_access(const Request& request, const pb::Attributes& attributes) {
  const int mode = static_cast<int>(attributes.mode());
  if (is_owner(request, attributes)) return (mode & S_IRWXU) >> 6;
  const int group_access = (mode & S_IRWXG) >> 3;
  const int other_access = mode & S_IRWXO;
  const auto group = static_cast<gid_t>(attributes.group());
  const fuse_ctx& caller = request.get_caller();
  if (group_access == other_access || group == caller.gid) return group_access;
  const std::optional<bool> is_member = has_supplementary_group(caller.pid, group);
  if (!is_member) return group_access & other_access;
  return *is_member ? group_access : other_access;
}

// A chmod or a move since the snapshot also protects the snapshot's copy.
Task<Result<>> check_live_modes(Request& request, int access) {
  const client::View view{request.node->view.volume, pb::VIEW_KIND_READ_WRITE};
  for (InodeId inode = request.node->inode;; access = X_OK) {
    const auto status = co_await request.client.get_status(view, inode, request.get_call_options());
    if (status ? status->attributes.link_count() == 0 : status.error().code == ErrorCode::kStale) {
      CO_TRY_ASSIGN(const client::Status original, co_await request.get_status());
      if (is_owner(request, original.attributes)) co_return {};
      co_return make_error(ErrorCode::kAccessDenied, "the last mode of a deleted inode is unknown");
    }
    CO_TRY(status);
    CO_TRY(check_mode(request, status->attributes, access));
    if (inode == kRootInode) co_return {};
    inode = InodeId{status->attributes.parent()};
  }
}

}  // namespace

Result<> check_mode(const Request& request, const pb::Attributes& attributes, int access) {
  if (is_exempt(request) || (access & ~get_mode_access(request, attributes)) == 0) return {};
  const pid_t caller = request.get_caller().pid;
  // A capability in another user namespace applies only to the files of that namespace's users.
  if ((is_owner(request, attributes) || is_in_own_user_namespace(caller)) &&
      (has_mode_override(caller) || ((access & W_OK) == 0 && has_read_override(caller)))) {
    return {};
  }
  return make_error(ErrorCode::kAccessDenied, "mode {:o} denies access {} to user {}",
                    attributes.mode(), access, request.get_caller().uid);
}

Task<bool> needs_real_mode(Request& request) {
  if (is_exempt(request) || request.node->key.kind != NodeKind::kMountPoint) co_return false;
  const CallKind kind = co_await find_call_kind(request);
  co_return kind != CallKind::kUnknown&& kind != CallKind::kPathStat&& kind !=
      CallKind::kDescriptorStat;
}

bool has_placeholder_owner(const MountState& mount, const Node& node) {
  return mount.options.is_shared && node.key.kind == NodeKind::kMountPoint &&
         node.attribute_expiry == KernelTime{};
}

Task<> fill_real_owner(Request& request, NodePointer child, fuse_entry_param& entry) {
  if (is_exempt(request) || !has_placeholder_owner(request.mount, *child) ||
      co_await find_call_kind(request) != CallKind::kAttributeChange) {
    co_return;
  }
  const client::CallOptions options = request.get_call_options();
  if (!co_await resolve_mount_point(request.mount, child, options)) co_return;
  const auto status = co_await request.client.get_status(child->view, child->inode, options);
  if (!status) co_return;
  store_attributes(request.mount, *child, status->attributes);
  entry.attr = child->attributes;
}

Task<Result<>> check_owner(Request& request) {
  if (is_exempt(request) || !request.node->has_inode()) co_return {};
  CO_TRY_ASSIGN(const client::Status status, co_await request.get_status());
  co_return require_owner(request, status.attributes);
}

Task<Result<std::optional<InodeId>>> check_sticky_bit(Request& request,
                                                      const client::Status& directory,
                                                      const std::string& name) {
  if (is_exempt(request) || (directory.attributes.mode() & S_ISVTX) == 0 ||
      is_owner(request, directory.attributes)) {
    co_return std::nullopt;
  }
  CO_TRY_ASSIGN(const client::LookupResult result,
                co_await request.client.lookup_name(directory.view, directory.get_inode(), name,
                                                    request.get_call_options()));
  if (!result.child) co_return InodeId{};
  CO_TRY(require_owner(request, result.child->attributes));
  co_return result.child->get_inode();
}

Task<Result<>> check_hidden_mode(Request& request, int access) {
  Node& node = *request.node;
  if (is_exempt(request) || !node.has_inode()) co_return {};
  if (node.key.kind == NodeKind::kMountPoint && node.id != kRootNodeId) {
    CO_TRY_ASSIGN(const client::Status status, co_await request.get_status());
    CO_TRY(check_mode(request, status.attributes, access));
  }
  // A lookup reveals only attributes, and opening its result checks the ancestors.
  if (node.view.kind == pb::VIEW_KIND_SNAPSHOT && access != X_OK)
    CO_TRY(co_await check_live_modes(request, access));
  co_return {};
}

}  // namespace cellfs::mount
