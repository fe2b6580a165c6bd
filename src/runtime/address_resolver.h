#pragma once

#include "runtime/socket.h"

namespace cellfs {

// Resolves one HOST:PORT without blocking the loop. The process's resolvers of one address share a
// lookup. If that is slow or DNS is unreachable, they report the last known addresses.
class AddressResolver {
 public:
  using ResolveCallback = std::move_only_function<void(Result<AddressList>)>;

  // `on_resolved` runs once on the loop, never inside the constructor, and may destroy the
  // resolver.
  AddressResolver(EventLoop& loop, const std::string& address, ResolveCallback on_resolved);
  AddressResolver(const AddressResolver&) = delete;
  AddressResolver& operator=(const AddressResolver&) = delete;
  // Cancels the callback, but not the lookup.
  ~AddressResolver();

  struct Request;

 private:
  std::shared_ptr<Request> request_;
  Timer fallback_timer_;
};

// Whether a lookup of `address` is running, and none has succeeded before. Thread-safe.
bool is_awaiting_first_lookup(const std::string& address);

}  // namespace cellfs
