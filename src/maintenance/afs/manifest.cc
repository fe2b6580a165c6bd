#include "maintenance/afs/manifest.h"

#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <csignal>

#include "base/process.h"

namespace cellfs::maintenance::afs {
namespace {

Task<Result<>> import_command_output(Tool& tool, const ManifestVolume& volume,
                                     ImportReport& report) {
  CO_TRY_ASSIGN(const std::string time, co_await get_next_dump_time(tool, volume.target.name));
  std::vector<std::string> arguments = volume.dump_command;
  for (std::string& argument : arguments) {
    boost::replace_all(argument, "{time}", time);
    boost::replace_all(argument, "{volume}", volume.target.name);
  }
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) co_return make_system_error(errno, "pipe2");
  const File output(FileDescriptor{ends[0]}, "the output of " + arguments.front());
  FileDescriptor write_end(ends[1]);
  CO_TRY_ASSIGN(Process process,
                Process::start({.arguments = arguments,
                                .output_file = fmt::format("/dev/fd/{}", write_end.get()),
                                .dies_with_parent = true}));
  write_end = {};

  // The dump's end marker, not the exit status, shows that it is complete.
  const Result<> imported = co_await import_dump(tool, volume.target, output, report);
  if (!imported) process.send_signal(SIGINT);  // Lets vos end its transaction.
  co_await tool.run_on_worker([&] { return process.wait_for_exit(10s); });
  co_return imported;
}

Task<Result<>> release_to_replicas(Tool& tool, const ManifestVolume& volume) {
  client::LocationClient& location = tool.get_location();
  CO_TRY_ASSIGN(const auto lookup,
                co_await location.lookup_volume(
                    volume.target.name, client::Consistency::kLinearizable, tool.get_deadline()));
  pb::UpdateVolume::Request request;
  request.set_volume_id(lookup.volume().id());
  for (const std::string& server : volume.replica_servers) {
    if (std::ranges::count(lookup.volume().replicas(), server, &pb::ReplicaEntry::server) == 0)
      request.add_added_replica_servers(server);
  }
  if (!request.added_replica_servers().empty())
    CO_TRY(co_await location.write<pb::UpdateVolume>(request, tool.get_deadline()));
  co_return co_await tool.release_volume(VolumeId{lookup.volume().id()});
}

}  // namespace

Result<std::vector<ManifestVolume>> load_manifest(const Path& path, const std::string& cell_name) {
  TRY_ASSIGN(const ConfigTable root, ConfigTable::load_file(path));
  const std::string afs_cell_name = root.get_string("afs_cell", cell_name);
  const std::vector<std::string> dump_command = root.get_strings("dump_command");
  std::vector<ManifestVolume> volumes;
  std::set<std::string> names;
  for (const ConfigTable& table : root.get_tables("volumes")) {
    volumes.push_back({{table.get_string("name"), table.get_string("server", ""), afs_cell_name},
                       table.get_paths("dumps"),
                       dump_command,
                       table.get_strings("replicas")});
    if (!names.insert(volumes.back().target.name).second)
      table.reject_value("name", "an earlier volume has this name");
    if (volumes.back().dump_files.empty() && dump_command.empty())
      table.reject_value("dumps", "required without dump_command");
    TRY(table.check_keys());
  }
  TRY(root.check_keys());
  if (volumes.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} lists no volume", path.string());
  }
  return volumes;
}

Task<Result<>> import_volume(Tool& tool, const ManifestVolume& volume, ImportReport& report) {
  if (volume.dump_files.empty()) CO_TRY(co_await import_command_output(tool, volume, report));
  for (const Path& path : volume.dump_files) {
    CO_TRY_ASSIGN(const File dump, open_input(path));
    const Result<> imported = co_await import_dump(tool, volume.target, dump, report);
    if (!imported) co_return add_context(imported.error(), dump.get_path().string());
  }
  co_return volume.replica_servers.empty() ? Result<>()
                                           : co_await release_to_replicas(tool, volume);
}

}  // namespace cellfs::maintenance::afs
