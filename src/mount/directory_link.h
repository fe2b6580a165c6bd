// The kernel's tree of directories, in which it resolves ".." and getcwd without a request. No I/O.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/waiter.h"

namespace cellfs::mount {

struct Node;

// A directory's position in that tree. It is pinned while a path walk can start in or below it.
struct DirectoryLink {
  std::shared_ptr<Node> parent;  // Null for the root and for an unreachable directory.
  std::string name;
  TimePoint expiry;          // Until then, a move is reported before it is acknowledged.
  uint64_t version = 0;      // Of the inode, when `name` was last confirmed.
  bool is_renaming = false;  // By a request of this mount.
  std::optional<client::SharedResult> relocation;  // See directory_relocator.h.
  // Ends with the relocation, or once that waits for the lock of `parent`.
  client::SharedResult lookup_attempts;
  TimePoint first_lookup_time;         // Of the relocation.
  TimePoint grace_end;                 // See WorkingDirectories::GracePeriod.
  bool has_moved = false;              // During a relocation: `parent` is known to be outdated.
  bool is_relocation_failing = false;  // The last attempt failed, and not because of a lock.
  bool is_uncertain = false;  // The kernel may or may not have applied an entry in another parent.
  TimePoint next_check_time;
  TimePoint next_substitution_time;  // See DirectoryRelocator::refuse_placeholder.

  int pin_count = 0;
  std::set<Node*> pinned_children;
  TimePoint min_descendant_expiry;  // A lower bound for the pinned descendants.
};

// Whether a move is reported by an invalidation, instead of a switch of releases.
bool is_movable(const Node& directory);

// Does nothing if `parent` is below `directory`, which the kernel refuses too.
void set_link(Node& directory, Node* parent, const std::string& name);
void set_link_expiry(Node& directory, TimePoint expiry);

void pin_directory(Node& directory);
void unpin_directory(Node& directory);

// The pinned directories below `directory` whose link has expired.
std::vector<std::shared_ptr<Node>> list_expired_descendants(Node& directory, TimePoint now);
// How many ".." lead from `directory` to `ancestor`. Empty if it is no ancestor.
std::optional<size_t> find_distance(const Node& directory, const Node& ancestor);

}  // namespace cellfs::mount
