// The last step of the commands that change what a volume's name means.
#pragma once

#include "cli/context.h"

namespace cellfs::cli {

enum class NameChange { kNameRemoved, kFirstRelease, kSettingsOnly };

// Call it after a rename, a removal or a first release has committed. `volume` needs only its ID,
// unless it is removed. Returns once no mount
// reaches the read-write volume through a path that no longer means it, and waits briefly for the
// read-only copies too. kOutcomeUnknown if the volume's server does not confirm.
// With kSettingsOnly, it returns once that server enforces the entry's settings.
Task<Result<>> await_name_change(Context& context, pb::VolumeEntry volume, NameChange change);

}  // namespace cellfs::cli
