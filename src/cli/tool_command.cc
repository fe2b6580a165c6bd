#include "cli/tool_command.h"

#include <nlohmann/json.hpp>

#include "base/daemon.h"
#include "maintenance/repository.h"

namespace cellfs::cli {

Task<Result<>> ToolCommand::run(Context& context) {
  raise_descriptor_limit();  // Every dump of every chain in progress is an open file.
  maintenance::Tool tool(tool_name_, context.location, context.credentials,
                         context.get_deadline(kUnlimitedTimeout));
  CO_TRY(co_await tool.load_servers());
  co_return co_await run_tool(context, tool);
}

Result<std::unique_ptr<maintenance::Repository>> open_repository(const GlobalOptions& options,
                                                                 const Path& directory,
                                                                 bool may_create) {
  return maintenance::Repository::open(directory, may_create, options.timeout.value_or(1min));
}

maintenance::ProgressCallback make_progress_callback(std::string label) {
  return [bar = std::make_shared<ProgressBar>(std::move(label))](uint64_t done, uint64_t total) {
    bar->show_progress(done, total);
  };
}

Json to_json(const std::vector<maintenance::VolumeFailure>& failures) {
  Json array = Json::array();
  for (const auto& [name, reason] : failures)
    array.push_back({{"volume", name}, {"reason", reason}});
  return array;
}

Json describe_ranges(const google::protobuf::RepeatedPtrField<pb::DamagedRange>& ranges) {
  Json rows = Json::array();
  for (const pb::DamagedRange& range : ranges) {
    rows.push_back(
        {{"path", range.path()}, {"offset", range.offset()}, {"length", range.length()}});
    if (range.snapshot_id() != 0) rows.back()["snapshot"] = range.snapshot_label();
  }
  return rows;
}

Result<> check_no_problems(size_t count, std::string_view description) {
  if (count == 0) return {};
  return make_error(ErrorCode::kOutcomeUnknown, "{}: {}", description, count);
}

void report_restrictions(uint64_t inode_count) {
  if (inode_count == 0) return;
  fmt::print(stderr,
             "{} files or directories keep restrictions that are newer than the backup; "
             "--restore-access would undo those\n",
             inode_count);
}

}  // namespace cellfs::cli
