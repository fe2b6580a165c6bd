#pragma once

#include <functional>
#include <memory>

#include "fileserver/standby/standby_link.h"

namespace cellfs::fileserver {

// One attempt to copy a volume to the server of `link`.
struct FillTarget {
  std::shared_ptr<StandbyLink> link;
  uint64_t term = 0;
  uint64_t attachment_id = 0;
  std::function<Result<>()> check_status;  // Its first error ends the attempt.
};

// Brings the standby up to date, as a move does its target, and adds `mirrored` to the link.
// Commits queue in its asynchronous mirror while the last difference travels, so users do not wait
// for it. Fails with kOffline if the standby's disk stalls, and with kBusy if the standby is not
// ready.
Task<Result<>> fill_standby(Context& context, LocalVolume& local, FillTarget target,
                            std::shared_ptr<MirroredVolume> mirrored, bool needs_full_copy);
// Sends only snapshots, up to a new base, so the standby stays in sync. Fails in the same ways.
Task<Result<>> fill_next_standby(Context& context, LocalVolume& local, FillTarget target);

// Labels the current contents. It does nothing where that could fail or wait, or gains nothing.
Result<> take_optional_snapshot(volume::Transaction& transaction, const std::string& label);
// Labels a new snapshot as the base of the next catch-up. The previous one retains replaced data.
Task<Result<>> advance_standby_base(Context& context, StoredCopy copy);
// The standby may then need a full copy.
Task<Result<>> drop_standby_base(Context& context, StoredCopy copy);
// Whether the base may retain replaced data on a nearly full disk. No user can delete it.
bool needs_standby_base_space(const StoredCopy& copy);

}  // namespace cellfs::fileserver
