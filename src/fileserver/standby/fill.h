#pragma once

#include <functional>
#include <memory>

#include "fileserver/standby/standby_link.h"

namespace cellfs::fileserver {

// Brings the standby of local.entry up to date, as a move does its target, and adds `mirrored` to
// `link`. Commits queue in its asynchronous mirror while the last difference travels, so users do
// not wait for it. Fails once `check_status` does, with kOffline if the standby's disk stalls, and
// with kBusy if the standby is not ready.
Task<Result<>> fill_standby(Context& context, LocalVolume& local, std::shared_ptr<StandbyLink> link,
                            std::shared_ptr<MirroredVolume> mirrored, bool needs_full_copy,
                            std::function<Result<>()> check_status);

// Labels a new snapshot as the base of the next catch-up. The previous one retains replaced data.
Task<Result<>> advance_standby_base(Context& context, StoredCopy copy);
// The standby may then need a full copy.
Task<Result<>> drop_standby_base(Context& context, StoredCopy copy);
// Whether the base may retain replaced data on a nearly full disk. No user can delete it.
bool needs_standby_base_space(const StoredCopy& copy);

}  // namespace cellfs::fileserver
