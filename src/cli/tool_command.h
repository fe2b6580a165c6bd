// What the backup, restore and check commands share.
#pragma once

#include "cli/context.h"
#include "cli/output.h"
#include "maintenance/sweep.h"

namespace cellfs::maintenance {
class Repository;
}

namespace cellfs::cli {

class ToolCommand : public CellCommand {
 public:
  // `tool_name` appears in the claims that the command holds.
  explicit ToolCommand(std::string tool_name) : tool_name_(std::move(tool_name)) {}

  Task<Result<>> run(Context& context) final;
  virtual Task<Result<>> run_tool(Context& context, maintenance::Tool& tool) = 0;

 private:
  std::string tool_name_;
};

// Waits for other processes' locks until --timeout, or for a minute.
Result<std::unique_ptr<maintenance::Repository>> open_repository(const GlobalOptions& options,
                                                                 const Path& directory,
                                                                 bool may_create = false);

// The bar disappears with the last copy of the result.
maintenance::ProgressCallback make_progress_callback(std::string label);

Json to_json(const std::vector<maintenance::VolumeFailure>& failures);
Json describe_ranges(const google::protobuf::RepeatedPtrField<pb::DamagedRange>& ranges);

// "Partly done" (exit status 3), unless `count` is 0.
Result<> check_no_problems(size_t count, std::string_view description);

inline constexpr char kDateHelp[] =
    "Use the last backup up to this local time: YYYY-MM-DD [HH:MM[:SS]]";

inline constexpr char kRestoreAccessHelp[] = "Also bring back access that has been revoked since";
// Tells of the files that a restore without --restore-access has restricted.
void report_restrictions(uint64_t inode_count);

}  // namespace cellfs::cli
