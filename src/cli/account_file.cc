#include "cli/account_file.h"

#include <csv.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <map>
#include <span>

#include "base/names.h"
#include "base/units.h"

namespace cellfs::cli {
namespace {

constexpr size_t kMaxCellCount = 5'000'000;  // An empty row counts as one.
constexpr std::string_view kNoBreakSpace = "\xc2\xa0";

// kUid is the ID beside a user column, and the user's name in an LDAP export.
enum class Column { kUser, kUid, kId, kQuota, kServer, kVolume, kGroups, kGroupDns };

constexpr std::pair<std::string_view, Column> kColumnsByHeading[] = {
    {"user", Column::kUser},           {"username", Column::kUser}, {"login", Column::kUser},
    {"samaccountname", Column::kUser}, {"uid", Column::kUid},       {"memberof", Column::kGroupDns},
    {"uidnumber", Column::kId},        {"quota", Column::kQuota},   {"server", Column::kServer},
    {"volume", Column::kVolume},       {"groups", Column::kGroups}, {"group", Column::kGroups}};

using Row = std::vector<std::string>;

struct Table {
  std::vector<Row> rows = {{}};  // The last one is being read.
  size_t cell_count = 0;         // Cells beyond kMaxCellCount are not stored.
  int last_terminator = 0;
  bool is_malformed = false;
};

void add_cell(void* data, size_t size, void* pointer) {
  Table& table = *static_cast<Table*>(pointer);
  if (++table.cell_count > kMaxCellCount) return;
  std::string cell(std::string_view(static_cast<char*>(data), size));
  boost::replace_all(cell, kNoBreakSpace, " ");
  table.rows.back().push_back(boost::trim_copy(cell));
}

void end_row(int terminator, void* pointer) {
  Table& table = *static_cast<Table*>(pointer);
  const bool ends_crlf =
      terminator == '\n' && table.last_terminator == '\r' && table.rows.back().empty();
  if (!ends_crlf && table.rows.back().empty()) ++table.cell_count;
  if (!ends_crlf && table.cell_count <= kMaxCellCount) table.rows.emplace_back();
  table.last_terminator = terminator;
}

Table parse_table(std::string_view text, char delimiter) {
  Table table;
  csv_parser parser{};
  CHECK(csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL) == 0);
  csv_set_delim(&parser, delimiter);
  table.is_malformed =
      csv_parse(&parser, text.data(), text.size(), add_cell, end_row, &table) != text.size() ||
      csv_fini(&parser, add_cell, end_row, &table) != 0;
  csv_free(&parser);
  return table;
}

std::optional<Column> find_column(std::string heading) {
  std::erase_if(heading, boost::is_any_of(" _-"));
  for (const auto& [name, column] : kColumnsByHeading) {
    if (boost::iequals(heading, name)) return column;
  }
  return std::nullopt;
}

// 0 if `row` has no user column, and so cannot be the header.
size_t count_known_columns(const Row& row) {
  const auto can_name_user = [](const std::string& cell) {
    const std::optional<Column> column = find_column(cell);
    return column == Column::kUser || column == Column::kUid;
  };
  if (std::ranges::none_of(row, can_name_user)) return 0;
  return std::ranges::count_if(row, [](const auto& cell) { return find_column(cell).has_value(); });
}

std::optional<Column> resolve_column(const std::string& heading, const Row& header) {
  const auto has_column = [&](Column column) {
    return std::ranges::count(header, column, find_column) > 0;
  };
  const std::optional<Column> column = find_column(heading);
  if (column == Column::kGroupDns && has_column(Column::kGroups)) return std::nullopt;
  if (column != Column::kUid) return column;
  if (!has_column(Column::kUser)) return Column::kUser;
  return has_column(Column::kId) ? std::nullopt : std::optional(Column::kId);
}

// A title or a data row can contain the word "user" too, so the row with the most headings wins.
struct HeaderChoice {
  Table table;
  size_t index = 0;
  size_t column_count = 0;
  std::optional<size_t> rival_index;  // Another row with as many headings.

  void consider_table(Table candidate) {
    bool is_chosen = false;
    for (size_t row_index = 0; row_index < candidate.rows.size(); ++row_index) {
      const size_t count = count_known_columns(candidate.rows[row_index]);
      if (count > column_count) {
        std::tie(index, column_count, rival_index) = std::tuple(row_index, count, std::nullopt);
        is_chosen = true;
      } else if (count != 0 && count == column_count && !rival_index &&
                 index < candidate.rows.size() &&
                 candidate.rows[row_index] != candidate.rows[index]) {
        rival_index = row_index;
      }
    }
    if (is_chosen) table = std::move(candidate);
  }
};

Result<int32_t> parse_id(const std::string& cell) {
  int32_t id = 0;
  const char* end = cell.data() + cell.size() - (cell.ends_with(".0") ? 2 : 0);
  if (std::from_chars(cell.data(), end, id).ptr == end && id > 0) return id;
  return make_error(ErrorCode::kInvalidArgument, "uid '{}' is not a number from 1 to {}", cell,
                    INT32_MAX);
}

Result<std::vector<std::string>> parse_groups(const std::string& cell, bool splits_at_spaces) {
  std::vector<std::string> groups;
  boost::split(groups, cell, [&](char character) {
    return std::string_view(",;|\t\r\n").contains(character) ||
           (splits_at_spaces && character == ' ');
  });
  for (std::string& group : groups) {
    boost::trim(group);
    if (!group.contains(' ')) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' could be one group or several: write '{}' for one; for several, "
                      "separate them with ';' or pass --split-groups-at-spaces",
                      group, boost::replace_all_copy(group, " ", "-"));
  }
  std::erase(groups, "");
  return groups;
}

// What applies to all rows of a file.
struct GroupReader {
  bool splits_at_spaces = false;
  std::map<std::string, std::string> dns_by_group;  // Both in lower case.

  // "CN=Domain Users,OU=Groups,DC=example,DC=edu" is the group Domain-Users.
  Result<std::vector<std::string>> parse_dns(const std::string& cell) {
    std::vector<std::string> dns;
    boost::split(dns, cell, boost::is_any_of(";|\r\n"));
    std::vector<std::string> groups;
    for (std::string& dn : dns) {
      boost::trim(dn);
      if (dn.empty()) continue;
      const std::string lower_dn = boost::to_lower_copy(dn);
      // A CN below the domain's components begins another DN.
      if (!lower_dn.starts_with("cn=") ||
          lower_dn.find("cn=", lower_dn.find("dc=")) != std::string::npos) {
        return make_error(ErrorCode::kInvalidArgument,
                          "memberOf '{}': expected DNs that begin with CN=, separated by ';'", dn);
      }
      const std::string group = boost::replace_all_copy(dn.substr(3, dn.find(',') - 3), " ", "-");
      const auto [earlier, _] = dns_by_group.try_emplace(boost::to_lower_copy(group), lower_dn);
      if (earlier->second != lower_dn) {
        return make_error(ErrorCode::kInvalidArgument, "'{}' and '{}' would both be the group {}",
                          earlier->second, lower_dn, group);
      }
      groups.push_back(group);
    }
    return groups;
  }
};

Result<> read_cell(Column column, const std::string& cell, GroupReader& group_reader,
                   Account& account) {
  if (column == Column::kUser) {
    account.user = cell;
  } else if (column == Column::kId) {
    TRY_ASSIGN(account.id, parse_id(cell));
  } else if (column == Column::kQuota) {
    const Result<uint64_t> bytes = parse_size(cell);
    if (!bytes) return add_context(bytes.error(), "quota");
    account.quota_bytes = *bytes;
  } else if (column == Column::kServer) {
    account.server = cell;
  } else if (column == Column::kVolume) {
    account.volume = cell;
  } else if (column == Column::kGroupDns) {
    TRY_ASSIGN(account.groups, group_reader.parse_dns(cell));
  } else {
    TRY_ASSIGN(account.groups, parse_groups(cell, group_reader.splits_at_spaces));
  }
  return {};
}

Result<Account> read_account(const std::vector<std::optional<Column>>& columns, const Row& row,
                             GroupReader& group_reader) {
  Account account;
  for (size_t index = 0; index < row.size(); ++index) {
    if (row[index].empty()) continue;
    if (index >= columns.size()) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is in column {}, but the header has {}",
                        row[index], index + 1, columns.size());
    }
    if (const std::optional<Column> column = columns[index])
      TRY(read_cell(*column, row[index], group_reader, account));
  }
  if (boost::iequals(account.user, "total")) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' looks like a row of sums: delete it",
                      account.user);
  }
  if (account.volume.empty()) account.volume = "user." + account.user;
  TRY(validate_user_name(account.user));
  TRY(validate_volume_name(account.volume));
  for (const std::string& group : account.groups) {
    TRY(validate_group_name(group));
    TRY(check_roster_group(group));
  }
  return account;
}

// Finds values that only one row may have, and names that differ only in case.
class ItemIndex {
 public:
  Result<> add_account(const Account& account) {
    TRY(add_item("user " + account.user, account.row_number, /*is_unique=*/true));
    TRY(add_item("volume " + account.volume, account.row_number, /*is_unique=*/true));
    if (account.id != 0)
      TRY(add_item(fmt::format("uid {}", account.id), account.row_number, /*is_unique=*/true));
    for (const std::string& group : account.groups)
      TRY(add_item("group " + group, account.row_number, /*is_unique=*/false));
    return {};
  }

 private:
  struct Occurrence {
    std::string item;
    size_t row_number = 0;
  };

  Result<> add_item(const std::string& item, size_t row_number, bool is_unique) {
    const auto [position, is_new] =
        occurrences_.try_emplace(boost::to_lower_copy(item), item, row_number);
    const Occurrence& earlier = position->second;
    if (earlier.item != item) {
      return make_error(ErrorCode::kInvalidArgument, "{} differs only in case from {} in row {}",
                        item, earlier.item, earlier.row_number);
    }
    if (is_new || !is_unique) return {};
    return make_error(ErrorCode::kInvalidArgument, "{} is also in row {}", item,
                      earlier.row_number);
  }

  std::map<std::string, Occurrence> occurrences_;  // By the item in lower case.
};

Result<AccountFile> read_accounts(const std::vector<Row>& rows, size_t header_index,
                                  bool splits_groups_at_spaces) {
  AccountFile file;
  std::vector<bool> has_values(rows[header_index].size());
  for (const Row& row : std::span(rows).subspan(header_index)) {
    for (size_t index = 0; index < std::min(row.size(), has_values.size()); ++index)
      if (!row[index].empty()) has_values[index] = true;
  }
  std::vector<std::optional<Column>> columns;
  for (const std::string& heading : rows[header_index]) {
    const std::optional<Column> column = resolve_column(heading, rows[header_index]);
    if (column && std::ranges::count(columns, column) > 0) {
      return make_error(ErrorCode::kInvalidArgument, "row {}: column '{}' repeats an earlier one",
                        header_index + 1, heading);
    }
    if (!column && has_values[columns.size()])
      file.ignored_columns.push_back(heading.empty() ? fmt::format("#{}", columns.size() + 1)
                                                     : heading);
    columns.push_back(column);
  }
  // A spreadsheet that has split a cell pads the header.
  while (rows[header_index][columns.size() - 1].empty()) columns.pop_back();
  GroupReader group_reader{.splits_at_spaces = splits_groups_at_spaces};
  ItemIndex items;
  for (size_t index = header_index + 1; index < rows.size(); ++index) {
    const Row& row = rows[index];
    if (std::ranges::all_of(row, &std::string::empty) || row == rows[header_index]) continue;
    Result<Account> account = read_account(columns, row, group_reader);
    if (!account) return add_context(account.error(), fmt::format("row {}", index + 1));
    account->row_number = index + 1;
    if (const Result<> added = items.add_account(*account); !added)
      return add_context(added.error(), fmt::format("row {}", index + 1));
    file.accounts.push_back(*std::move(account));
  }
  return file;
}

}  // namespace

Result<> check_roster_group(const std::string& group) {
  if (!boost::istarts_with(group, "system:")) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a roster cannot change {}: use `cellfs group add` and `remove`", group);
}

Result<AccountFile> parse_account_file(std::string_view text, bool splits_groups_at_spaces) {
  if (text.contains('\0')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the file is UTF-16 or binary: save it as CSV UTF-8");
  }
  HeaderChoice header;
  for (const char delimiter : {',', ';', '\t', '|'}) {
    Table table = parse_table(text, delimiter);
    if (table.cell_count > kMaxCellCount) {
      return make_error(ErrorCode::kTooLarge, "the file has more than {} cells", kMaxCellCount);
    }
    header.consider_table(std::move(table));
  }
  if (header.column_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no header row: expected a column named user, username, login, "
                      "sAMAccountName or uid");
  }
  if (header.table.is_malformed) {
    return make_error(ErrorCode::kInvalidArgument, "row {}: misplaced or unclosed quotation mark",
                      header.table.rows.size());
  }
  if (header.rival_index) {
    return make_error(ErrorCode::kInvalidArgument,
                      "rows {} and {} could both be the header: delete any title rows, or add a "
                      "column such as quota to the header",
                      header.index + 1, *header.rival_index + 1);
  }
  return read_accounts(header.table.rows, header.index, splits_groups_at_spaces);
}

}  // namespace cellfs::cli
