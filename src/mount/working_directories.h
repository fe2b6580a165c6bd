// Keeps ".." and getcwd current in the directories from which a path walk can start: working
// directories and open ones.
//
// The mount holds callbacks on them and their ancestors, and follows a move before it is
// acknowledged. Without a callback, requests that ".." may have led to wait for a check instead.
// See journal/bugs/parent-of-moved-directory.md.
#pragma once

#include <list>
#include <map>

#include "mount/directory_relocator.h"

namespace cellfs::mount {

class Request;

class WorkingDirectories {
 public:
  // While an invalidation is being applied, the move that caused it is not acknowledged. So ".."
  // may still lead to the old parent, and check_path_walk delays no request that holds its lock.
  class GracePeriod {
   public:
    GracePeriod(const std::vector<NodePointer>& nodes, const pb::Invalidation& invalidation,
                TimePoint lease_expiry);
    GracePeriod(const GracePeriod&) = delete;
    ~GracePeriod();

    // For a directory that is about to be pinned, and whose requests were not checked so far.
    void add_directory(const NodePointer& directory);

   private:
    const TimePoint lease_expiry_;
    std::vector<NodePointer> directories_;
  };

  // While it exists, this mount awaits the server's reply to its move of a directory to another
  // parent, and holds the kernel's rename lock.
  class OwnMove {
   public:
    OwnMove(WorkingDirectories& owner, VolumeId volume);
    OwnMove(const OwnMove&) = delete;
    ~OwnMove();

    const VolumeId volume;
    const TimePoint send_time = Clock::now();
    const client::SharedResult reply;

   private:
    WorkingDirectories& owner_;
  };

  explicit WorkingDirectories(MountState& mount) : relocator(mount), mount_(mount) {}

  // For each entry of a directory that the kernel gets.
  void record_entry(Node& parent, const std::string& name, Node& child,
                    const client::Status& status);
  // For a request that may be a chdir. The directory is watched until /proc shows no process in it.
  void record_use(const NodePointer& directory, pid_t thread_id);
  // `thread_id` has the descriptor, or is 0.
  void add_handle(const NodePointer& directory, pid_t thread_id);
  void remove_handle(const NodePointer& directory);
  // One thread for each working or open directory.
  std::set<pid_t> list_thread_ids() const;
  bool needs_callbacks() const { return !list_watched_directories().empty(); }

  // Call it before the first suspension of an invalidation.
  static void expire_links(Node& node, const pb::Invalidation& invalidation);
  // Call it once the kernel has dropped the invalidation's names.
  void relocate_children(const Node& node, const pb::Invalidation& invalidation);
  // The unpinned directories whose entry the invalidation may have moved.
  std::vector<NodePointer> list_unpinned_sources(Node& node,
                                                 const pb::Invalidation& invalidation) const;
  // Call it once the entry of such a directory is invalidated. If the kernel keeps the directory,
  // something refers to it without having sent a request.
  void relocate_if_referenced(const NodePointer& directory);
  // Renews the link of a pinned `node`, or starts its relocation. It waits a limited time.
  Task<> check_expired_link(NodePointer node);
  // Both concern `node` and its children. The wait is limited.
  static bool has_relocations(Node& node);
  // `deferral_time` is set for a deferred invalidation. An OwnMove that is sent from then on waits
  // for its completion.
  Task<> await_relocations(NodePointer node, std::optional<TimePoint> deferral_time = {});
  // For a lookup of the new path of `directory`, which is being relocated. The wait is limited.
  Task<> await_own_moves(NodePointer directory, client::CallOptions options);

  // After this mount has moved `directory`, but still holds the locks that a relocation needs: ends
  // when the kernel caches nothing in its old ancestors below other mount points.
  Task<> expire_alias_ancestors(NodePointer directory);

  // kStale, which restarts the path walk, if an outdated ".." may have led to the request's node.
  // `name` is that of a LOOKUP.
  Task<Result<>> check_path_walk(Request& request, std::string name = {},
                                 std::optional<client::CallOptions> probe_options = {});
  // For GETATTR, which on a shared mount precedes each ".." instead of a request for chdir.
  // True if it had to wait for a relocation.
  Task<bool> update_parent(Request& request, InodeId current_parent);

  // After the relocation of an acknowledged move: the calls that await the lock of `old_parent`
  // have followed the outdated "..". While the task runs, each thread's first lookup there is
  // checked.
  Task<> refuse_queued_calls(NodePointer old_parent, NodePointer directory);

  // Ends at shutdown.
  Task<> run_checks();

  DirectoryRelocator relocator;
  int directory_rename_count = 0;                           // This mount's, in progress.
  std::map<const Request*, TimePoint> request_start_times;  // Of those pending on directories.

 private:
  struct Use {
    int handle_count = 0;
    std::optional<pid_t> thread_id;  // One that may work in the directory.
    pid_t opener_id = 0;             // The thread that got the newest handle.
    int miss_count = 0;              // Consecutive scans that found none.
  };

  struct RecentMove {
    NodePointer old_parent;
    NodePointer directory;
    std::set<pid_t> checked_thread_ids;
  };

  // A lookup has returned the pinned `directory` in `parent`. Until its relocation ends, the kernel
  // may have it there instead of in its link's parent.
  struct OfferedParent {
    NodePointer parent;
    NodePointer directory;

    auto operator<=>(const OfferedParent&) const = default;
  };

  Task<> track_offered_parent(OfferedParent offer);
  Task<Result<>> check_offered_parents(Request& request, std::string name,
                                       client::CallOptions options);
  bool may_have_queued_call(const Node& node, pid_t thread_id);
  Result<> refuse_request(const Node& node, const std::string& name, pid_t thread_id);
  Use& add_use(const NodePointer& directory);
  void remove_if_unused(const NodePointer& directory);
  Task<> scan_processes();
  KernelTime stop_caching_ancestors(const Node& directory);
  std::vector<NodePointer> list_watched_directories() const;
  Task<Result<>> check_link(NodePointer directory, client::CallOptions options);
  Task<> renew_expired_links(NodePointer directory, client::CallOptions options);
  bool is_relocation_stalled(const DirectoryLink& link) const;
  bool is_relocation_deadlocked(const Node& directory, TimePoint deferral_time) const;
  Task<> await_relocation(NodePointer directory, client::CallOptions options,
                          std::optional<TimePoint> deferral_time);
  Task<> unpin_after_relocation(NodePointer directory);
  Task<> renew_link(NodePointer directory);

  MountState& mount_;
  std::map<NodePointer, Use> uses_;
  const OwnMove* own_move_ = nullptr;  // The kernel admits one at a time.
  std::set<OfferedParent> offered_parents_;
  std::list<RecentMove> recent_moves_;
  std::map<pid_t, std::pair<NodeId, std::string>> refused_lookups_;
  ElasticThreadPool threads_{"scan-cwd"};
};

}  // namespace cellfs::mount
