// The database as the contents of a snapshot file.
#pragma once

#include "location/database/database.h"

namespace cellfs::location {

std::string encode_snapshot(const Database& database);
// kCorrupt if any byte is wrong or missing.
Result<Database> decode_snapshot(std::string_view data);

}  // namespace cellfs::location
