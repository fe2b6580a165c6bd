#include "fileserver/partition_record.h"

#include <sstream>

#include "base/checksum.h"
#include "base/file.h"
#include "base/log.h"

namespace cellfs::fileserver {

PartitionRecord::PartitionRecord(const Config& config, std::string_view certificate_pem)
    : path_(Path(config.root.get_file_path()).replace_filename(config.node.name + ".partitions")),
      header_(fmt::format("version 1, certificate {:016x}", compute_checksum(certificate_pem))) {
  std::istringstream lines(read_file(path_).value_or(""));
  std::string line;
  if (!std::getline(lines, line) || line != header_) return;
  while (std::getline(lines, line)) directories_.insert(line);
}

void PartitionRecord::add_directory(const Path& directory) {
  if (!directories_.insert(directory).second) return;
  std::string contents = header_ + "\n";
  for (const Path& recorded : directories_) contents += recorded.string() + "\n";
  if (const Result<> written = write_file_atomically(path_, contents); !written)
    log_warning("cannot record partition {}: {}", directory.string(), written.error().message);
}

}  // namespace cellfs::fileserver
