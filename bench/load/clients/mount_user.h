// The only user of one volume, who works through a real mount.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "load/run_plan.h"

namespace cellfs::load {

// Checks each result against its own earlier mutations. Blocking, and not thread-safe.
class MountUser {
 public:
  // `report` gets the violations.
  MountUser(const RunPlan& plan, const ClientGroup& group, uint32_t volume, pb::RunReport& report);

  // Performs `operation` on a uniformly chosen file below `root`, and returns the bytes read or
  // written. Without a created file, kRemove and kRename become kCreate.
  Result<uint64_t> perform_operation(const Path& root, Operation& operation);
  // Checks every file and directory that it has used, through another mount.
  [[nodiscard]] Result<> read_back(const Path& root);

 private:
  Path get_file_path(size_t file_index) const;
  std::string& get_expected_bytes(size_t file_index);
  void check_result(bool is_correct, const Path& path, std::string_view property);
  Result<uint64_t> stat_file(const Path& root, size_t file_index);
  Result<uint64_t> list_directory(const Path& root, const Path& directory);
  Result<uint64_t> read_range(const Path& root, size_t file_index, uint64_t offset,
                              uint64_t length);
  Result<uint64_t> write_range(const Path& root, size_t file_index, std::optional<uint64_t> offset,
                               uint64_t length);
  Result<uint64_t> change_names(const Path& root, Operation operation, const Path& directory);

  const RunPlan& plan_;
  const ClientGroup& group_;
  uint32_t volume_;
  const InitialVolume& initial_;
  pb::RunReport& report_;
  Random random_;
  Violation violation_kind_ = Violation::kWrongData;
  // Paths are relative to the mount.
  std::map<size_t, std::string> expected_bytes_;   // By file index.
  std::map<Path, std::set<Path>> expected_names_;  // By directory.
  std::deque<Path> created_files_;
  std::set<Path> unverifiable_paths_;  // A mutation of each has failed.
};

}  // namespace cellfs::load
