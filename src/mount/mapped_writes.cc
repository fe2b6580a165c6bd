#include "mount/mapped_writes.h"

#include "mount/dependent_changes.h"

namespace cellfs::mount {
namespace {

constexpr Duration kQueuePollInterval = 1ms;

Task<> drain_dependent_files(std::shared_ptr<OpenState> file, client::SharedResult done) {
  co_await drain_files(file->dependent_files);
  done.set_result({});
  file->lease.notify_waiters();
}

// The pages must not be lost, so neither wait ends at an interrupt or a timeout.
Task<Result<>> admit_write_back(OpenState& file, ByteRange range) {
  const client::CallOptions options = file.mount.get_persistent_options();
  MappingLease& lease = file.lease;
  const client::SharedResult is_drained;
  file.mount.spawn(drain_dependent_files(file.shared_from_this(), is_drained));
  ++file.delayed_write_back_count;
  while (!is_drained.has_result() && lease.get_state().orders_write_backs() &&
         co_await lease.await_change(options)) {
  }
  --file.delayed_write_back_count;
  // Before Linux 6.16, a purge does not wait for a write-back that the kernel withholds.
  while (!lease.get_state().accepts_write_backs())
    CO_TRY(co_await lease.await_acquisition(options));
  co_return lease.get_state().check_write_back(range.start, range.end);
}

}  // namespace

Task<Result<>> write_mapped_pages(Request& request, const FileHandle& handle, uint64_t offset,
                                  std::string data) {
  const std::shared_ptr<OpenState> owner = handle.state;
  OpenState& file = *owner;
  const ByteRange range{offset, offset + data.size()};
  std::optional<MappingLease::User> user(file.lease);
  Result<> result = co_await admit_write_back(file, range);
  if (result) result = file.write_back.check_failures(handle.known_failure_count);
  if (!result) {
    user.reset();
    co_await file.write_back.refuse_write_back(offset, std::move(data), result.error());
    file.handle_discarded_writes();
    co_return result;
  }
  file.quota_exposure.remove_pages(round_to_pages(range));
  data.resize(std::clamp(file.get_size(), range.start, range.end) - offset);
  if (!data.empty()) file.write_back.queue_write(offset, std::move(data), {.is_write_back = true});
  user.reset();
  // A purge waits for this reply. One that precedes an expiry must not wait for the server.
  while (file.write_back.is_full() && file.lease.get_state().covers_pages() &&
         !is_cancelled(request.get_call_options())) {
    co_await file.mount.loop.sleep_for(kQueuePollInterval);
  }
  co_return {};
}

}  // namespace cellfs::mount
