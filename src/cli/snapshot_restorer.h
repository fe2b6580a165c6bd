// Copies a file or tree from a snapshot into a read-write volume. Each file appears whole, and the
// server checks in the same commit that it replaces nothing but the version that was seen. Existing
// directories are merged, and nothing is removed, so an interrupted restore can be repeated.
#pragma once

#include <set>

#include "cli/tree_walk.h"

namespace cellfs::cli {

class SnapshotRestorer {
 public:
  struct Outcome {
    uint64_t file_count = 0;  // Restored, with directories.
    uint64_t byte_count = 0;
    std::map<Path, std::string> omissions;  // With the reason.
  };

  // A directory that gets restored entries.
  struct Parent {
    client::InodeAddress address;
    bool is_new = false;      // This restore has created it.
    bool is_private = false;  // By its own mode.
  };

  SnapshotRestorer(FileContext& context, bool overwrites)
      : context_(context), overwrites_(overwrites) {}

  // Restores `source`, without its entries, as a directory that a later call can fill.
  // `is_merge` is as in pb::SelectPrivateInodes.
  Task<Result<Parent>> restore_parent(client::Status source, client::EntryAddress target,
                                      bool is_merge);
  // An empty `target.name` merges a directory into `target.directory`. `path` is for messages.
  Task<Result<>> restore_tree(client::Status source, client::EntryAddress target, Path path,
                              bool is_merge);

  const Outcome& get_outcome() const { return outcome_; }

 private:
  struct Item {
    client::Status source;
    client::EntryAddress target;
    Path path;
    bool is_merge = false;
    bool is_in_new_directory = false;
    // A closed ancestor was merged with an open directory that its server cannot examine.
    bool needs_private_mode = false;
  };

  // Those that have been closed since the snapshot, or were last in a more restricted directory
  // than their common target, get a private mode.
  Task<Result<>> keep_private_modes(std::vector<Item>& items);
  Task<Result<>> restore_items(std::vector<Item> items);
  Task<Result<>> restore_item(Item item);
  Task<Result<>> restore_entries(Item item);
  Task<Result<Parent>> create_directory(const Item& item);
  Task<Result<>> restore_file(Item item);
  Task<Result<>> write_file(const Item& item, const std::optional<client::Status>& replaced);
  Task<Result<>> copy_data(const client::Status& source, client::InodeAddress target);
  Task<Result<>> copy_extended_attributes(const client::Status& source,
                                          client::InodeAddress target);
  Task<Result<>> set_modification_time(const client::Status& source, client::InodeAddress target);
  Task<Result<>> replace_entry(client::EntryAddress temporary, const Item& item,
                               const client::Status& replaced);
  template <typename Method>
  Task<Result<>> send_mutation(client::View view, Method::Request request);

  FileContext& context_;
  const bool overwrites_;
  Outcome outcome_;
  std::vector<Item> pending_directories_;  // Whose entries come next. Each target is a directory.
};

}  // namespace cellfs::cli
