#include "mount/mount_point_probe.h"

#include <unistd.h>

#include "client/calls.h"
#include "mount/name_space.h"

namespace cellfs::mount {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kProbeInterval = 5s;

bool is_inner_mount_point(const Node& node) {
  return node.key.kind == NodeKind::kMountPoint && node.id != kRootNodeId;
}

Task<Result<client::Status>> probe_target(Request& request) {
  const client::CallOptions options = get_probe_options(request);
  CO_TRY(co_await resolve_mount_point(request.mount, request.node, options));
  co_return co_await request.client.get_status(request.node->view, request.node->inode, options);
}

}  // namespace

client::CallOptions get_probe_options(Request& request) {
  client::CallOptions options = request.get_call_options();
  if (!is_inner_mount_point(*request.node)) return options;
  options.deadline = Clock::now() + kProbeTimeout;
  options.stall_timeout = kProbeTimeout;
  options.extends_deadline_while_busy = true;
  return options;
}

bool detach_after_error(Node& node, const Error& error) {
  if (!is_inner_mount_point(node) || error.code == ErrorCode::kNoSuchVolume ||
      client::classify_error(error) == client::ErrorKind::kFinal) {
    return false;
  }
  node.next_probe_time = Clock::now() + kProbeInterval;
  return true;
}

Task<Result<>> probe_path_walk(Request& request) {
  const Result<> result = co_await request.mount.working_directories.check_path_walk(
      request, {}, get_probe_options(request));
  co_return result || detach_after_error(*request.node, result.error()) ? Result<>() : result;
}

Task<bool> is_detached_mount_point(Request& request) {
  Node& node = *request.node;
  if (!is_inner_mount_point(node)) co_return false;
  if (!node.has_inode()) co_return true;
  const TimePoint now = Clock::now();
  // A lease shows that the server is back.
  if (now < node.next_probe_time && now >= request.client.get_lease_expiry(node.view.volume)) {
    co_return true;
  }
  const Result<client::Status> status = co_await probe_target(request);
  co_return !status && detach_after_error(node, status.error());
}

Task<Result<>> check_detached_access(Request& request, int access) {
  if ((access & W_OK) == 0) co_return {};
  const Node& node = *request.node;
  const Result<client::View> view = co_await request.client.locate_mount_point(
      {node.key.volume, node.key.view_kind}, node.target, get_probe_options(request));
  if (!view || view->kind == pb::VIEW_KIND_READ_WRITE) co_return {};
  co_return make_error(ErrorCode::kReadOnly, "releases and snapshots are read-only");
}

}  // namespace cellfs::mount
