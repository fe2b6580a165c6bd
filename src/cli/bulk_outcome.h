#pragma once

#include <nlohmann/json.hpp>

#include "base/result.h"
#include "cli/output.h"

namespace cellfs::cli {

// The results of a command that takes several items.
class BulkOutcome {
 public:
  void add_success(Json item) { items_.push_back(std::move(item)); }
  void add_failure(Error error) { errors_.push_back(std::move(error)); }

  // Prints the items, a single one as an object, and the failures. kOutcomeUnknown if the command
  // is partly done.
  Result<> report(bool prints_json) const;
  // The same without the items.
  Result<> report_failures() const;

 private:
  Json items_ = Json::array();
  std::vector<Error> errors_;
};

}  // namespace cellfs::cli
