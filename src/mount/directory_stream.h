// The entries that one open directory has read, in bounded memory. No I/O of its own.
//
// The stream retains the *head* of the listing for as long as the mount can afford it. That is the
// whole of most directories. It is in name order, and a position in it is an index.
//
// The rest is divided into ranges of names as it is read, and only one range is in memory. Its
// entries are ordered by a hash of their names, and a position is a range with a hash. So after any
// change of the directory, each remaining entry is still on the same side of every position.
#pragma once

#include <functional>

#include "base/result.h"
#include "base/task.h"
#include "client/types.h"

namespace cellfs::mount {

class DirectoryStream {
 public:
  static constexpr size_t kPageEntryCount = 1024;  // Of the first read, and of a range.
  // The head grows by this much at once. A reader that adds a later name for each entry would
  // otherwise never reach the end, even of a small directory.
  static constexpr size_t kGrowthEntryCount = 64 * 1024;

  struct Source {
    std::function<Task<Result<client::Listing>>(client::ListingPart)> fetch_entries;
    // Whether the mount can afford more entries than a page in this stream's head.
    std::function<bool()> has_capacity;
    // Receives a head that has grown to the whole directory.
    std::function<void(const client::Listing&)> on_complete;
  };

  // `head` starts at the first entry.
  DirectoryStream(client::Listing head, const Source& source);

  // Makes get_window contain the entry that follows `position`, which is 0 or from
  // get_position_after, and returns its index there. At the end, that is the window's size.
  Task<Result<size_t>> seek_position(uint64_t position, const Source& source);
  const client::Listing& get_window() const { return is_in_head_ ? head_ : page_.listing; }
  uint64_t get_position_after(size_t index) const {
    return is_in_head_ ? index + 1 : page_.positions[index];
  }

  const client::Listing& get_head() const { return head_; }
  // With those that it is fetching.
  size_t get_head_entry_count() const { return head_.entries->size() + pending_entry_count_; }

 private:
  // The names after those of the previous range.
  struct Range {
    std::string last_name;
    uint64_t hash_seed = 0;
  };
  // The entries that follow the positions in [begin, end).
  struct Page {
    client::Listing listing;
    std::vector<uint64_t> positions;  // Of the entries, ascending.
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  Task<Result<>> extend_head(const Source& source);
  Task<Result<>> add_range(const Source& source);
  Task<Result<>> reload_range(uint64_t position, const Source& source);
  const std::string& get_name_before(size_t range_index) const;
  Page make_page(client::Listing listing, uint64_t begin) const;

  client::Listing head_;
  std::shared_ptr<std::vector<client::DirectoryEntry>>
      grown_entries_;  // Of head_, if it has grown.
  size_t pending_entry_count_ = 0;
  std::vector<Range> ranges_;
  bool has_last_range_ = false;
  Page page_;
  bool is_in_head_ = true;
};

}  // namespace cellfs::mount
