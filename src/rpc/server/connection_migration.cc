// A connection's migration to another shard, between two of its calls.
#include "rpc/server/server_connection.h"

namespace cellfs::rpc {

size_t ServerConnection::get_assigned_shard_index() const {
  const ServerContext& context = shard_->get_context();
  const size_t active_count = context.active_shard_count;
  if (first_shard_index_ < active_count) return first_shard_index_;
  // The IDs of one shard's connections are about the number of shards apart.
  return id_ / context.shards.size() % active_count;
}

// Calls in progress and buffers are charged to the shard, and their callbacks name its loop. A
// suspension and the catch-up after a handshake would end with the account.
bool ServerConnection::can_migrate() const {
  return phase_ == Phase::kEstablished && !has_ended_ && buffer_size_ == 0 &&
         !calls_.has_unanswered_calls() && !is_flush_scheduled() && !is_catching_up_ &&
         !account_->lacking_resource;
}

void ServerConnection::migrate_if_misplaced() {
  const size_t index = get_assigned_shard_index();
  if (index == shard_->get_index() || !can_migrate()) return;
  const std::shared_ptr<Shard> target = shard_->get_context().shards[index].lock();
  if (!target) return;
  const auto self = shared_from_this();
  // The target's thread owns the connection from the post on.
  mailbox_->redirect_if_empty(target, [&] {
    leave_shard();
    if (target->post([self, &target = *target] { self->join_shard(target); })) return true;
    join_shard(*shard_);  // The server stops, and this shard will close the connection.
    return false;
  });
}

void ServerConnection::leave_shard() {
  shard_->get_scheduler().cancel(*this);
  credits_.leave_gate();
  shard_->track_gated_users(Clock::now());
  timer_.reset();
  transport_->detach_from_loop();
  shard_->release_connection(*this, *account_);
  account_.reset();
}

void ServerConnection::join_shard(Shard& shard) {
  shard_ = shard.shared_from_this();
  account_ = shard.adopt_connection(*this, *identity_.get_identity());
  credits_.join_gate(shard.get_gate(), account_->gate_flow);
  timer_.emplace(shard.get_loop());
  transport_->attach_to_loop(shard.get_loop());
  ++shard.get_metrics().migration_count;
  schedule_flush();  // Demand that waited in the former shard's gate enters this one's.
}

}  // namespace cellfs::rpc
