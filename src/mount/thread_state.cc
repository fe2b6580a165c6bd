#include "mount/thread_state.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cctype>
#include <csignal>
#include <cstdlib>
#include <sstream>
#include <vector>

#include "base/file.h"

namespace cellfs::mount {
namespace {

constexpr uint64_t get_signal_bit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

// Any fatal signal appears as SIGKILL.
constexpr uint64_t kTerminationSignals = get_signal_bit(SIGKILL) | get_signal_bit(SIGINT) |
                                         get_signal_bit(SIGTERM) | get_signal_bit(SIGQUIT) |
                                         get_signal_bit(SIGHUP);
// The user and system times are each rounded down, so a smaller difference proves nothing.
constexpr uint64_t kMinProgressTickCount = 3;
constexpr uint64_t kExitingFlag = 4;  // The kernel's PF_EXITING.
constexpr std::array<uint64_t, 4> kClosingCalls = {SYS_close, SYS_close_range, SYS_execve,
                                                   SYS_execveat};
constexpr std::array<uint64_t, 8> kReadingCalls = {SYS_read,   SYS_pread64,        SYS_readv,
                                                   SYS_preadv, SYS_preadv2,        SYS_sendfile,
                                                   SYS_splice, SYS_copy_file_range};
constexpr std::array<uint64_t, 7> kAppendingCalls = {SYS_write,         SYS_pwrite64, SYS_writev,
                                                     SYS_pwritev,       SYS_pwritev2, SYS_io_submit,
                                                     SYS_io_uring_enter};

// Empty if it cannot be read.
std::string read_thread_file(pid_t thread_id, std::string_view name) {
  return read_file(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name)).value_or("");
}

std::optional<uint64_t> find_field(const std::string& text, std::string_view label, int base) {
  const size_t position = text.find(label);
  if (position == std::string::npos) return std::nullopt;
  return std::strtoull(text.c_str() + position + label.size(), nullptr, base);
}

// The union of hexadecimal `fields` in the thread's status file, if it can be read.
std::optional<uint64_t> read_thread_mask(pid_t thread_id,
                                         std::initializer_list<std::string_view> fields) {
  const std::string status = read_thread_file(thread_id, "status");
  uint64_t mask = 0;
  for (const std::string_view field : fields) {
    const std::optional<uint64_t> value = find_field(status, field, 16);
    if (!value) return std::nullopt;
    mask |= *value;
  }
  return mask;
}

// The pending ones that the thread does not block, if it can be inspected.
std::optional<uint64_t> read_termination_signals(pid_t thread_id) {
  const auto pending_signals = read_thread_mask(thread_id, {"\nSigPnd:", "\nShdPnd:"});
  if (!pending_signals) return std::nullopt;
  const uint64_t signals = *pending_signals & kTerminationSignals;
  return signals == 0 ? 0 : signals & ~read_thread_mask(thread_id, {"\nSigBlk:"}).value_or(0);
}

struct SchedulingState {
  char state = 0;  // 0 if the thread cannot be inspected.
  uint64_t flags = 0;
  uint64_t tick_count = 0;
};

SchedulingState read_scheduling_state(pid_t thread_id) {
  const std::string text = read_thread_file(thread_id, "stat");
  SchedulingState result;
  // The fields have the numbers of proc(5). Field 2 is a name in parentheses.
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  fields >> result.state;
  for (int64_t number = 4, value = 0; number <= 15 && fields >> value; ++number) {
    if (number == 9) result.flags = value;
    if (number >= 14) result.tick_count += value;
  }
  return result;
}

// Empty if `directory` cannot be read.
std::vector<int> list_numeric_names(const Path& directory) {
  std::vector<int> numbers;
  for (const Path& path : list_directory_paths(directory).value_or(std::vector<Path>())) {
    const std::string name = path.filename();
    if (std::isdigit(name[0]) != 0) numbers.push_back(std::atoi(name.c_str()));
  }
  return numbers;
}

// The IDs of the mounts in the thread's namespace whose device is not `device`.
std::set<uint64_t> list_other_mounts(pid_t thread_id, dev_t device) {
  const std::string own_device = fmt::format("{}:{}", major(device), minor(device));
  std::set<uint64_t> mount_ids;
  std::istringstream table(read_thread_file(thread_id, "mountinfo"));
  std::string listed_device;
  std::string ignored;
  for (uint64_t id = 0; table >> id >> ignored >> listed_device; std::getline(table, ignored)) {
    if (listed_device != own_device) mount_ids.insert(id);
  }
  return mount_ids;
}

// fdinfo sends no request to a file system, unlike a stat of the descriptor's link.
void add_writable_inodes(std::set<uint64_t>& inode_numbers, pid_t thread_id,
                         std::optional<dev_t> device) {
  const auto other_mounts = device ? list_other_mounts(thread_id, *device) : std::set<uint64_t>();
  const Path directory = fmt::format("/proc/{}/fdinfo", thread_id);
  for (const int descriptor : list_numeric_names(directory)) {
    const std::string text = read_file(directory / std::to_string(descriptor)).value_or("");
    if (other_mounts.contains(find_field(text, "\nmnt_id:", 10).value_or(0))) continue;
    if ((find_field(text, "\nflags:", 8).value_or(0) & O_ACCMODE) != O_RDONLY)
      inode_numbers.insert(find_field(text, "\nino:", 10).value_or(0));
  }
}

void add_thread_if_blocked(BlockedThreads& threads, pid_t thread_id, std::optional<dev_t> device) {
  const SchedulingState scheduling = read_scheduling_state(thread_id);
  if (scheduling.state != 'D' || is_awaiting_fuse_reply(thread_id)) return;
  threads.thread_ids.insert(thread_id);
  const std::optional<SystemCall> call = parse_system_call(read_system_call_text(thread_id));
  if ((scheduling.flags & kExitingFlag) != 0 || has_termination_signal(thread_id) ||
      (call && std::ranges::count(kClosingCalls, call->number) > 0)) {
    const auto switch_count =
        find_field(read_thread_file(thread_id, "status"), "\nvoluntary_ctxt_switches:", 10);
    threads.closing_waits.emplace(thread_id, switch_count.value_or(0));
  } else if (!call || std::ranges::count(kAppendingCalls, call->number) > 0) {
    add_writable_inodes(threads.written_inode_numbers, thread_id, device);
  }
}

bool has_capability(pid_t thread_id, int capability) {
  return (read_thread_mask(thread_id, {"\nCapEff:"}).value_or(0) & CAP_TO_MASK(capability)) != 0;
}

}  // namespace

std::vector<pid_t> list_process_ids() { return list_numeric_names("/proc"); }

bool has_termination_signal(pid_t thread_id) { return read_termination_signals(thread_id) != 0; }

bool has_fatal_signal(pid_t thread_id) {
  const std::optional<uint64_t> signals = read_termination_signals(thread_id);
  return !signals || (*signals & ~read_thread_mask(thread_id, {"\nSigCgt:"}).value_or(0)) != 0;
}

bool is_read_interrupted(pid_t thread_id) {
  if (read_termination_signals(thread_id).value_or(0) == 0) return false;
  const std::optional<SystemCall> call = parse_system_call(read_system_call_text(thread_id));
  return call && std::ranges::count(kReadingCalls, call->number) > 0;
}

bool is_awaiting_fuse_reply(pid_t thread_id) {
  return read_thread_file(thread_id, "wchan") == "request_wait_answer";
}

bool is_dumping_core(pid_t process_id) {
  return find_field(read_thread_file(process_id, "status"), "\nCoreDumping:", 10) == 1;
}

bool has_mode_override(pid_t thread_id) { return has_capability(thread_id, CAP_DAC_OVERRIDE); }

bool has_read_override(pid_t thread_id) { return has_capability(thread_id, CAP_DAC_READ_SEARCH); }

bool has_owner_override(pid_t thread_id) { return has_capability(thread_id, CAP_FOWNER); }

bool is_in_own_user_namespace(pid_t thread_id) {
  std::error_code ignored;
  return std::filesystem::equivalent(fmt::format("/proc/{0}/task/{0}/ns/user", thread_id),
                                     "/proc/self/ns/user", ignored);
}

std::optional<bool> has_supplementary_group(pid_t thread_id, gid_t group) {
  constexpr std::string_view kLabel = "\nGroups:";
  const std::string status = read_thread_file(thread_id, "status");
  const size_t position = status.find(kLabel);
  if (position == std::string::npos) return std::nullopt;
  std::istringstream groups(status.substr(position + kLabel.size()));
  for (gid_t member = 0; groups >> member;) {
    if (member == group) return true;
  }
  return false;
}

// The main thread can exit before the others, so all are examined.
bool may_be_open(ProcessDescriptor descriptor, uint64_t inode_number) {
  const Path directory = fmt::format("/proc/{}/task", descriptor.process_id);
  const std::vector<int> thread_ids = list_numeric_names(directory);
  if (thread_ids.empty()) return kill(descriptor.process_id, 0) == 0 || errno != ESRCH;
  const bool is_open = std::ranges::any_of(thread_ids, [&](pid_t thread_id) {
    const Result<std::string> text =
        read_file(directory / fmt::format("{}/fdinfo/{}", thread_id, descriptor.number));
    if (text) return find_field(*text, "\nino:", 10).value_or(inode_number) == inode_number;
    // That of a thread that has exited belongs to root.
    return text.error().code != ErrorCode::kNotFound &&
           read_scheduling_state(thread_id).state != 'Z';
  });
  return is_open || thread_ids != list_numeric_names(directory);
}

std::string read_system_call_text(pid_t thread_id) {
  return read_thread_file(thread_id, "syscall");
}

std::optional<SystemCall> parse_system_call(std::string text) {
  char* position = text.data();
  const auto parse_field = [&] { return std::strtoull(position, &position, 0); };
  SystemCall call{.number = parse_field()};
  std::ranges::generate(call.arguments, parse_field);
  parse_field();  // The stack pointer.
  // An io_uring worker has the registers of the thread that started it, but no program counter.
  return parse_field() != 0 ? std::optional(call) : std::nullopt;
}

ThreadProgress ProgressCheck::read_progress(pid_t thread_id) {
  const SchedulingState current = read_scheduling_state(thread_id);
  if (!first_tick_count_) first_tick_count_ = current.tick_count;
  if (current.tick_count >= *first_tick_count_ + kMinProgressTickCount)
    return ThreadProgress::kReturned;
  if (current.state == 'R') return ThreadProgress::kPreempted;
  if (current.state == 'S') return ThreadProgress::kSleeping;
  return current.state == 'D' ? ThreadProgress::kBlocked : ThreadProgress::kReturned;
}

BlockedThreads scan_blocked_threads(std::optional<dev_t> device) {
  BlockedThreads threads;
  for (const int process_id : list_process_ids()) {
    for (const int thread_id : list_numeric_names(fmt::format("/proc/{}/task", process_id))) {
      add_thread_if_blocked(threads, thread_id, device);
    }
  }
  return threads;
}

}  // namespace cellfs::mount
