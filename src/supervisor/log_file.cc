#include "supervisor/log_file.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/limits.h"

namespace cellfs::supervisor {
namespace {

// A missing file is empty.
Result<std::string> read_tail(const Path& path, uint64_t max_size) {
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) return "";
  TRY_ASSIGN(const File file, File::open(path, O_RDONLY));
  TRY_ASSIGN(const uint64_t file_size, file.get_size());
  std::string text(std::min(file_size, max_size), '\0');
  TRY_ASSIGN(const size_t read_size, file.read_at(file_size - text.size(), text));
  text.resize(read_size);
  return text;
}

Path get_rotated_path(const Path& path) { return path.string() + ".1"; }

}  // namespace

Result<std::vector<std::string>> read_last_lines(const Path& path, size_t line_count) {
  TRY_ASSIGN(const std::string current_text, read_tail(path, kMiB));
  TRY_ASSIGN(std::string text, read_tail(get_rotated_path(path), kMiB - current_text.size()));
  text += current_text;
  std::vector<std::string> lines;
  boost::split(lines, text, boost::is_any_of("\n"));
  std::erase(lines, "");
  lines.erase(lines.begin(), lines.end() - std::min(line_count, lines.size()));
  return lines;
}

Result<> rotate_log(const Path& path) {
  namespace fs = std::filesystem;
  std::error_code error;
  if (fs::file_size(path, error) <= 64 * kMiB || error) return {};
  fs::copy_file(path, get_rotated_path(path), fs::copy_options::overwrite_existing, error);
  if (!error) fs::resize_file(path, 0, error);
  if (error) return make_system_error(error.value(), "cannot rotate " + path.string());
  return {};
}

}  // namespace cellfs::supervisor
