// The arguments and results of Client's operations.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "client/shared_slice.h"
#include "proto/file.pb.h"

namespace cellfs::client {

// A volume's read-write state, one of its releases or one of its snapshots. An `incarnation` of 0,
// and a release `number` of 0, mean the current one. Results carry exact views, without such zeros.
// An operation on an exact view sees that state or fails with kStale.
struct View {
  VolumeId volume{};
  pb::ViewKind kind = pb::VIEW_KIND_READ_WRITE;
  uint64_t number = 0;  // The release number or snapshot ID.
  uint64_t incarnation = 0;

  // The view that follows new releases and incarnations.
  View to_current() const { return {volume, kind, kind == pb::VIEW_KIND_SNAPSHOT ? number : 0}; }
  bool operator==(const View&) const = default;
};

// A reinstalled cell repeats volume IDs and incarnations. So a client adds this to a volume's
// incarnations for each reinstallation that it sees, which makes its earlier views stale.
inline constexpr uint64_t kReinstallationOffset = uint64_t{1} << 48;

// The incarnation as servers and other clients know it.
inline uint64_t get_stored_incarnation(const View& view) {
  return view.incarnation % kReinstallationOffset;
}

struct Status {
  View view;  // Exact.
  pb::Attributes attributes;
  uint32_t rights = 0;
  // Until this time, CacheObserver hears of any change to the inode, its data or its entries before
  // that change is acknowledged. In the past if the result must not be cached. Pass the result on
  // before the next suspension, or ask Client::get_cache_expiry again.
  TimePoint cache_expiry;

  InodeId get_inode() const { return InodeId{attributes.inode()}; }
};

struct LookupResult {
  View view;                    // Exact.
  std::optional<Status> child;  // Empty if the name does not exist.
  TimePoint cache_expiry;       // Of the entry or missing name.
};

struct DirectoryEntry {
  std::string name;
  InodeId inode{};
  pb::FileType type = pb::FILE_TYPE_UNSPECIFIED;
};

struct Listing {
  Status directory;
  // In ascending byte order. Never null, and never modified while the caller shares it.
  std::shared_ptr<const std::vector<DirectoryEntry>> entries;
  // False if the directory changed between the calls that listed it. As with readdir, the listing
  // then has every entry that existed throughout, and `directory` is from the first call.
  bool is_atomic = true;
  bool is_complete = true;  // No entry follows these.
};

struct ListingPart {
  std::string after_name = {};
  size_t skipped_count = 0;  // The entries up to `after_name`. Only early ones come with statuses.
  size_t max_count = SIZE_MAX;  // A listing from the cache is whole, and can exceed it.
};

struct ReadResult {
  Status status;
  std::string data;                 // Short only at the end of the file.
  std::vector<SharedSlice> slices;  // Replace `data` after a cache hit with shares_cached_data.
};

// What an operation did on the network. Counts accumulate over operations.
struct CallTrace {
  uint32_t call_count = 0;  // Attempts passed to a channel. 0 for a cache hit.
  std::string_view server;  // The one that answered or was tried last. Lives as long as the Client.
  bool has_awaited_background_call = false;  // A miss: a prefetch or a check for a new release.
  bool has_waited_for_lease = false;  // The mutation waited for another client's lease to expire.
};

// Interrupts the operations that refer to it, and must outlive them. They end with kCancelled, or
// with kOutcomeUnknown if a mutation was sent, possibly inside cancel().
class Cancellation {
 public:
  void cancel();
  bool is_cancelled() const { return is_cancelled_; }

  // The mutations of those operations that have been executed, or may be.
  int mutation_count = 0;

 private:
  friend class Waiter;

  bool is_cancelled_ = false;
  std::vector<std::weak_ptr<class Waiter>> waiters_;
};

// Far enough from the limit of TimePoint that sums with it do not overflow.
inline constexpr Duration kNoTimeout = std::chrono::years(100);

// When an operation waits for a new token instead of failing.
enum class LoginWait : uint8_t { kNever, kAfterExpiry, kAfterExpiryOrLogout };

// When a read makes a check for a new release that is due. The check also confirms the cached
// rights. A read of an exact view makes it only with kFirst. Only the library sets kDeferred.
enum class ReleaseCheck : uint8_t { kAutomatic, kDeferred, kFirst };

struct CallOptions {
  TimePoint deadline;  // Default: ClientOptions::timeout from now.
  CallTrace* trace = nullptr;
  Cancellation* cancellation = nullptr;
  bool extends_deadline_while_busy = false;
  // A cancelled mutation returns only when the server has answered it or can no longer begin it.
  bool fences_cancelled_mutation = false;
  bool requires_callback = false;   // See pb::ReadHeader.
  bool bypasses_backlog = false;    // Only client/write_behind sets it.
  bool shares_cached_data = false;  // Saves a copy. See ReadResult.
  // The deadline is at least this long after a transfer with the volume's servers last progressed.
  Duration stall_timeout{};
  LoginWait login_wait = LoginWait::kNever;
  ReleaseCheck release_check = ReleaseCheck::kAutomatic;
};

}  // namespace cellfs::client
