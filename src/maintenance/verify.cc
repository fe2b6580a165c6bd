#include "maintenance/verify.h"

namespace cellfs::maintenance {
namespace {

Result<> verify_dump(const Repository& repository, const History& history,
                     const pb::DumpEntry& dump) {
  TRY(find_chain(history, dump.state_id()));
  if (dump.is_unreadable()) return {};  // Another dump has replaced it.
  if (dump.volume_id() == kDatabaseVolumeId || dump.length() == 0) {
    return repository.read_chunks(dump, [](std::string_view) { return Result<>(); });
  }
  TRY_ASSIGN(const auto source, repository.open_chain({&dump, 1}));
  return stream::visit_records(*source, [](pb::StreamRecord&) { return Result<>(); });
}

}  // namespace

Result<RepositoryReport> verify_repository(const Repository& repository, uint64_t period_days) {
  RepositoryReport report;
  TRY_ASSIGN(const auto pack_ids, repository.list_pack_files());
  for (const uint64_t pack_id : pack_ids) {
    const auto index = read_pack_index(get_pack_path(repository.get_pack_directory(), pack_id));
    if (!index) report.problems.push_back(index.error().message);
  }
  TRY_ASSIGN(const auto volume_ids, repository.get_catalog().list_volume_ids());
  for (const uint64_t volume_id : volume_ids) {
    if (!is_due_today(volume_id, period_days)) continue;
    TRY_ASSIGN(const History history, repository.get_catalog().list_volume_dumps(volume_id));
    for (const pb::DumpEntry& dump : history) {
      ++report.dump_count;
      report.byte_count += dump.length();
      const Result<> verified = verify_dump(repository, history, dump);
      if (verified) continue;
      report.add_problem(dump, verified.error());
      if (verified.error().code == ErrorCode::kCorrupt)
        TRY(repository.get_catalog().mark_unreadable(dump));
    }
  }
  return report;
}

}  // namespace cellfs::maintenance
