#include "auth/acl.h"

#include <boost/algorithm/string/case_conv.hpp>

namespace cellfs::auth {
namespace {

constexpr std::string_view kLetters = "rlidwkats";
constexpr Rights kRightsByLetter[] = {kReadRight,       kLookupRight,   kInsertRight,
                                      kDeleteRight,     kWriteRight,    kLockRight,
                                      kAdministerRight, kTraverseRight, kShareRight};

}  // namespace

Result<Rights> parse_rights(std::string_view text) {
  const std::string word = boost::to_lower_copy(std::string(text));
  if (word == "none") return 0;
  if (word == "read") return kReadRight | kLookupRight;
  if (word == "write") return kAllRights & ~kAdministerRight;
  if (word == "all") return kAllRights;
  // Letters keep their case, because AFS gives "A" to "H" other meanings.
  if (text.empty() || text.find_first_not_of(kLetters) != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid rights '{}': expected letters of {}, or read, write, all or none",
                      text, kLetters);
  }
  Rights rights = 0;
  for (const char letter : text) rights |= kRightsByLetter[kLetters.find(letter)];
  return rights;
}

std::string format_rights(Rights rights) {
  std::string text;
  for (size_t index = 0; index < kLetters.size(); ++index) {
    if (rights & kRightsByLetter[index]) text += kLetters[index];
  }
  return text.empty() ? "none" : text;
}

}  // namespace cellfs::auth
