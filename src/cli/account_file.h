// The CSV file of `cellfs user import` (docs/operator/users.md).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace cellfs::cli {

struct Account {
  size_t row_number = 0;  // As a spreadsheet counts rows. 0: not from a file.
  std::string user;
  int32_t id = 0;  // 0: the next free one.
  std::optional<uint64_t> quota_bytes;
  std::string server;
  std::string volume;
  std::vector<std::string> groups;
};

struct AccountFile {
  std::vector<Account> accounts;
  std::vector<std::string> ignored_columns;
};

// Refuses system groups, so that a roster neither grants a role nor locks the administrators out.
Result<> check_roster_group(const std::string& group);

// The header is the first row with a user column. An error names its row.
Result<AccountFile> parse_account_file(std::string_view text, bool splits_groups_at_spaces = false);

}  // namespace cellfs::cli
