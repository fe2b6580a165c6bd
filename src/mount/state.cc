#include "mount/state.h"

#include <unistd.h>

#include "auth/token.h"
#include "client/token_renewal.h"

namespace cellfs::mount {
namespace {

std::string make_root_target(const std::string& volume) {
  return volume.empty() ? std::string("#") + kRootVolumeName : "%" + volume;
}

}  // namespace

MountState::MountState(rpc::EventLoop& loop, fuse_session* session, MountOptions options,
                       PageExpiries& page_expiries)
    : loop(loop),
      options(std::move(options)),
      page_expiries(page_expiries),
      nodes(make_root_target(this->options.volume)),
      kernel_cache(*this, session) {}

void MountState::spawn(Task<> task) {
  ++task_count;
  spawn_task(std::move(task), [this] { --task_count; });
}

void MountState::update_owners() {
  const auto claims = auth::decode_token(client::read_token_file(options.token_file).value_or(""));
  if (claims) owners = {static_cast<uint32_t>(claims->user()), getuid()};
}

void MountState::update_page_expiry(const Node& node) {
  if (node.is_read_write() && has_cached_handles(node)) {
    page_expiries.set_expiry(node.id, client->get_lease_expiry(node.view.volume));
  } else {
    page_expiries.remove_node(node.id);
  }
}

}  // namespace cellfs::mount
