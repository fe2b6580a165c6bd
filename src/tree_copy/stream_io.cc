#include "tree_copy/stream_io.h"

#include <poll.h>
#include <unistd.h>

#include <climits>

namespace cellfs::client {
namespace {

bool can_stall(const File& file) { return lseek(file.get_descriptor(), 0, SEEK_CUR) < 0; }

Result<> wait_for_event(const File& file, int16_t event, Duration timeout) {
  pollfd descriptor{.fd = file.get_descriptor(), .events = event};
  const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  int count = 0;
  do {
    count = ppoll(&descriptor, 1, &limit, nullptr);
  } while (count < 0 && errno == EINTR);
  if (count < 0) return make_system_error(errno, file.get_path().native());
  if (count > 0) return {};
  return make_error(ErrorCode::kTimeout, "{} made no progress for {} ms", file.get_path().native(),
                    timeout / 1ms);
}

}  // namespace

Result<size_t> read_with_timeout(const File& file, std::span<char> buffer,
                                 std::optional<Duration> timeout) {
  if (!timeout || !can_stall(file)) return file.read(buffer);
  size_t length = 0;
  while (length < buffer.size()) {
    TRY(wait_for_event(file, POLLIN, *timeout));
    const ssize_t count = read(file.get_descriptor(), &buffer[length], buffer.size() - length);
    if (count == 0) break;
    if (count < 0 && errno != EINTR) return make_system_error(errno, file.get_path().native());
    length += std::max<ssize_t>(count, 0);
  }
  return length;
}

Result<> write_with_timeout(const File& file, std::string_view data,
                            std::optional<Duration> timeout) {
  if (!timeout || !can_stall(file)) return file.write(data);
  // POLLOUT guarantees only that PIPE_BUF bytes do not block.
  for (size_t offset = 0; offset < data.size(); offset += PIPE_BUF) {
    TRY(wait_for_event(file, POLLOUT, *timeout));
    TRY(file.write(data.substr(offset, PIPE_BUF)));
  }
  return {};
}

}  // namespace cellfs::client
