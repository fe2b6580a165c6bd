#include "fileserver/boot_record.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include "base/log.h"

namespace cellfs::fileserver {
namespace {

constexpr size_t kMachineIdLineBytes = 33;  // A container's file may be empty or "uninitialized".
constexpr char kBootIdPath[] = "/proc/sys/kernel/random/boot_id";

// LXC and systemd-nspawn mount a new ID at each start of a container, while the clock runs on.
bool has_kernel_boot_id() {
  struct statfs status = {};
  return statfs(kBootIdPath, &status) == 0 && status.f_type == PROC_SUPER_MAGIC;
}

}  // namespace

Result<bool> exchange_boot_record(const Path& directory) {
  const Path path = directory / "boot";
  const std::string machine_id = read_file("/etc/machine-id").value_or("");
  const std::string boot_id = has_kernel_boot_id() ? read_file(kBootIdPath).value_or("") : "";
  const std::string record = machine_id + boot_id;
  const std::string previous_record = read_file(path).value_or("");
  if (previous_record == record) return false;

  // A full disk cannot store the new record, but can drop the old one, which would now mislead.
  if (const Result<> written = write_file_atomically(path, record); !written) {
    log_warning("{}", written.error().message);
    std::error_code error;
    std::filesystem::remove(path, error);
    if (error) return make_system_error(error.value(), "cannot remove " + path.string());
    TRY(sync_directory(directory));
  }
  return machine_id.size() == kMachineIdLineBytes && previous_record.starts_with(machine_id) &&
         previous_record.size() == record.size();
}

}  // namespace cellfs::fileserver
