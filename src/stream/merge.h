#pragma once

#include <memory>
#include <vector>

#include "stream/stream.h"

namespace cellfs::stream {

// Combines consecutive streams (A to B, B to C, ...) into one with the same effect, in one pass and
// with one record of each in memory. `sources` must not be empty.
std::unique_ptr<RecordSource> merge_streams(std::vector<std::unique_ptr<RecordSource>> sources);

}  // namespace cellfs::stream
