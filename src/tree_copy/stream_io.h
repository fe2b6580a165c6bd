// File::read and File::write that fail with kTimeout if a pipe, socket or terminal makes no
// progress for `timeout`.
#pragma once

#include <optional>

#include "base/clock.h"
#include "base/file.h"

namespace cellfs::client {

Result<size_t> read_with_timeout(const File& file, std::span<char> buffer,
                                 std::optional<Duration> timeout);
Result<> write_with_timeout(const File& file, std::string_view data,
                            std::optional<Duration> timeout);

}  // namespace cellfs::client
