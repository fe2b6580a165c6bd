#include "mount/notifications.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

namespace cellfs::mount {
namespace {

// `body` is followed by `zero_count` zero bytes, at most one.
template <typename Body>
bool send_notification(int device, fuse_notify_code code, Body body, uint32_t zero_count = 0) {
  const uint32_t length = sizeof(fuse_out_header) + sizeof(Body) + zero_count;
  const struct {
    fuse_out_header header;
    Body body;
    char zero;
  } message{{.len = length, .error = code}, body, 0};
  return write(device, &message, length) > 0;
}

}  // namespace

void send_purge(int device, NodeId node, ByteRange range) {
  const uint64_t length = range.end > INT64_MAX ? 0 : range.end - range.start;
  send_notification(device, FUSE_NOTIFY_INVAL_INODE,
                    fuse_notify_inval_inode_out{.ino = node,
                                                .off = static_cast<int64_t>(range.start),
                                                .len = static_cast<int64_t>(length)});
}

void send_attribute_invalidation(int device, NodeId node) {
  send_notification(device, FUSE_NOTIFY_INVAL_INODE,
                    fuse_notify_inval_inode_out{.ino = node, .off = -1});
}

// Storing a byte extends the file, even while the kernel ignores the sizes in replies.
void send_size_revocation(int device, NodeId node) {
  send_notification(
      device, FUSE_NOTIFY_STORE,
      fuse_notify_store_out{.nodeid = node, .offset = KernelFile::kRevokedSize - 1, .size = 1}, 1);
}

bool send_empty_retrieval(int device, NodeId file, uint64_t id) {
  return send_notification(device, FUSE_NOTIFY_RETRIEVE,
                           fuse_notify_retrieve_out{.notify_unique = id, .nodeid = file});
}

bool send_prune(int device, std::span<const NodeId> nodes) {
  constexpr int kNotifyPrune = 9;  // Debian 12's headers lack it and fuse_notify_prune_out.
  struct {
    fuse_out_header header;
    uint32_t count;
    std::array<uint32_t, 3> padding;
  } message{{.error = kNotifyPrune}, static_cast<uint32_t>(nodes.size()), {}};
  message.header.len = sizeof(message) + nodes.size_bytes();
  const std::array parts = {iovec{&message, sizeof(message)},
                            iovec{const_cast<NodeId*>(nodes.data()), nodes.size_bytes()}};
  return writev(device, parts.data(), parts.size()) > 0;
}

}  // namespace cellfs::mount
