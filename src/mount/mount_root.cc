#include "mount/mount_root.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <utility>

namespace cellfs::mount {
namespace {

// The root is released a moment after the last close. A brief use of a file does not hold it, so
// that an immediate unmount succeeds.
constexpr Duration kHoldDelay = 100ms;

// Sends no request.
std::optional<dev_t> find_device(const Path& path) {
  struct statx status = {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return std::nullopt;
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

FileDescriptor open_directory(const Path& path) {
  return FileDescriptor(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

Path make_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

}  // namespace

MountRoot::MountRoot(EventLoop& loop, Path directory)
    : loop_(loop),
      directory_(std::move(directory)),
      parent_(open_directory(directory_.parent_path())),
      root_(open_directory(directory_.parent_path())),
      timer_(loop) {}

void MountRoot::record_mount() {
  if (parent_.is_open() && root_.is_open())
    device_ = find_device(make_descriptor_path(parent_) / directory_.filename());
}

void MountRoot::add_handle(bool allows_mapping) {
  const auto hold_root = [this] {
    is_needed_ = handle_count_ > 0;
    update_descriptor();
  };
  if (++handle_count_ == 1) timer_.start_at(Clock::now() + kHoldDelay, hold_root);
  if (allows_mapping) hold_root();
}

void MountRoot::remove_handle() {
  if (--handle_count_ > 0) return;
  is_needed_ = false;
  update_descriptor();
}

Path MountRoot::get_path() const {
  if (is_held_) return make_descriptor_path(root_);
  return device_ ? make_descriptor_path(parent_) / directory_.filename() : directory_;
}

void MountRoot::update_descriptor() {
  if (!device_ || is_needed_ == is_held_ || std::exchange(is_updating_, true)) return;
  if (std::exchange(is_held_, false)) ++release_count_;
  threads_.post([this, opens = is_needed_] {
    if (!opens) close_root();
    loop_.post([this, opens, is_open = opens && open_root()] {
      is_updating_ = false;
      is_held_ = is_open;
      if (opens && !is_open) is_needed_ = false;
      update_descriptor();
    });
  });
}

// Fails if the mount is detached or covered.
bool MountRoot::open_root() const {
  const FileDescriptor root = open_directory(make_descriptor_path(parent_) / directory_.filename());
  return root.is_open() && find_device(make_descriptor_path(root)) == device_ &&
         dup3(root.get(), root_.get(), O_CLOEXEC) >= 0;
}

void MountRoot::close_root() const { dup3(parent_.get(), root_.get(), O_CLOEXEC); }

}  // namespace cellfs::mount
