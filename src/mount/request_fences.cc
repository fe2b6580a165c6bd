#include "mount/request_fences.h"

#include <fuse_lowlevel.h>
#include <linux/fuse.h>

#include <utility>

#include "mount/notifications.h"

namespace cellfs::mount {

void RequestFences::start_fence(int device, NodeId file, const client::SharedResult& done) {
  if (!send_empty_retrieval(device, file, ++last_id_)) return done.set_result({});
  results_by_id_.emplace(last_id_, done);
}

bool RequestFences::handle_message(const fuse_buf& message) {
  if ((message.flags & FUSE_BUF_IS_FD) != 0) return false;
  const auto& header = *static_cast<const fuse_in_header*>(message.mem);
  if (header.opcode != FUSE_NOTIFY_REPLY) return false;
  if (const auto entry = results_by_id_.extract(header.unique)) entry.mapped().set_result({});
  return true;
}

void RequestFences::finish_all_fences() {
  for (const auto& [id, done] : std::exchange(results_by_id_, {})) done.set_result({});
}

}  // namespace cellfs::mount
