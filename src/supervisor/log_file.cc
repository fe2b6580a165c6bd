#include "supervisor/log_file.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/detached_worker.h"
#include "base/limits.h"
#include "base/log.h"

namespace cellfs::supervisor {
namespace {

constexpr Duration kMaxReadWait = 100ms;
// From this delay on, a worker gets no more work.
constexpr Duration kMaxWorkerDelay = 10s;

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

}  // namespace

void start_log_read(Path path, size_t line_count, LinesCallback on_lines) {
  static DetachedWorker reader("log-reader");
  if (const Duration delay = reader.get_delay(); delay >= kMaxWorkerDelay) {
    return on_lines(make_error(ErrorCode::kIo, "a read from {} has been blocked for {} s",
                               path.parent_path().string(), delay / 1s));
  }
  reader.post([path = std::move(path), line_count, on_lines = std::move(on_lines)]() mutable {
    on_lines(read_last_lines(path, line_count));
  });
  reader.wait_for_work(kMaxReadWait);
}

void start_log_rotation(Path path) {
  static DetachedWorker rotator("log-rotator");
  if (rotator.get_delay() >= kMaxWorkerDelay) return;
  rotator.post([path = std::move(path)] {
    if (const Result<> rotated = rotate_log(path); !rotated)
      log_debug("{}", rotated.error().message);
  });
}

}  // namespace cellfs::supervisor
