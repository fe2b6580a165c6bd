#include "cli/bulk_outcome.h"

namespace cellfs::cli {
namespace {

constexpr size_t kMaxPrintedErrorCount = 100;

}  // namespace

Result<> BulkOutcome::report(bool prints_json) const {
  const bool is_single = items_.size() == 1 && errors_.empty();
  if (!items_.empty()) print_result(is_single ? items_.front() : items_, prints_json);
  return report_failures();
}

Result<> BulkOutcome::report_failures() const {
  if (errors_.empty()) return {};
  if (errors_.size() == 1 && items_.empty()) return std::unexpected(errors_.front());
  for (size_t index = 0; index < std::min(errors_.size(), kMaxPrintedErrorCount); ++index) {
    fmt::print(stderr, "{}\n", escape_text(errors_[index].message));
  }
  const bool had_effect =
      !items_.empty() || std::ranges::count(errors_, ErrorCode::kOutcomeUnknown, &Error::code) > 0;
  return make_error(had_effect ? ErrorCode::kOutcomeUnknown : errors_.front().code,
                    "{} of {} items failed", errors_.size(), errors_.size() + items_.size());
}

}  // namespace cellfs::cli
