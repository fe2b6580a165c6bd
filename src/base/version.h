#pragma once

namespace cellfs {

// The release, such as "0.4.1". It is a function so that a new release recompiles one file.
const char* get_version();

}  // namespace cellfs
