// A trivial file system in memory, which states what a volume should do. A snapshot is a copy.
#pragma once

#include <map>

#include "volume/transaction.h"

namespace cellfs::volume {

struct Model {
  using Outcome = std::optional<ErrorCode>;  // Nothing: success.

  struct File {
    bool is_directory = false;
    std::string data;
    std::map<std::string, InodeId> entries;
    std::map<std::string, std::string> extended_attributes;
  };

  std::optional<InodeId> lookup(InodeId directory, std::string_view name) const {
    const auto& entries = files.at(directory).entries;
    const auto entry = entries.find(std::string(name));
    return entry == entries.end() ? std::nullopt : std::optional(entry->second);
  }

  uint32_t count_links(InodeId inode) const {
    uint32_t count = 0;
    if (files.at(inode).is_directory) {
      for (const auto& [name, child] : files.at(inode).entries)
        count += files.at(child).is_directory;
      return count + 2;
    }
    for (const auto& [id, file] : files) {
      for (const auto& [name, child] : file.entries) count += child == inode;
    }
    return count;
  }

  bool is_within(InodeId inode, InodeId ancestor) const {
    return inode == ancestor ||
           std::ranges::any_of(files.at(ancestor).entries,
                               [&](const auto& entry) { return is_within(inode, entry.second); });
  }

  Outcome create_inode(InodeId directory, const std::string& name, bool is_directory) {
    if (lookup(directory, name)) return ErrorCode::kExists;
    const InodeId inode{next_inode++};
    files[inode].is_directory = is_directory;
    files[directory].entries[name] = inode;
    return {};
  }

  Outcome link_inode(InodeId inode, InodeId directory, const std::string& name) {
    if (lookup(directory, name)) return ErrorCode::kExists;
    if (files[inode].is_directory) return ErrorCode::kNotPermitted;
    if (count_links(inode) == 0) return ErrorCode::kNotFound;
    files[directory].entries[name] = inode;
    return {};
  }

  Outcome remove_entry(InodeId directory, std::string_view name, bool is_directory,
                       bool keeps_orphan) {
    const auto inode = lookup(directory, name);
    if (!inode) return ErrorCode::kNotFound;
    if (files[*inode].is_directory != is_directory)
      return is_directory ? ErrorCode::kNotDirectory : ErrorCode::kIsDirectory;
    if (!files[*inode].entries.empty()) return ErrorCode::kNotEmpty;
    files[directory].entries.erase(std::string(name));
    if (is_directory || (count_links(*inode) == 0 && !keeps_orphan)) files.erase(*inode);
    return {};
  }

  Outcome rename_entry(const Rename& rename) {
    const auto source = lookup(rename.source_directory, rename.source_name);
    const auto target = lookup(rename.target_directory, rename.target_name);
    const bool is_exchange = rename.mode == pb::RENAME_MODE_EXCHANGE;
    if (!source || (is_exchange && !target)) return ErrorCode::kNotFound;
    if (target && rename.mode == pb::RENAME_MODE_NO_REPLACE) return ErrorCode::kExists;
    if (source == target) return {};
    if (is_within(rename.target_directory, *source) ||
        (is_exchange && is_within(rename.source_directory, *target))) {
      return ErrorCode::kInvalidArgument;
    }
    if (target && !is_exchange) {
      const Outcome error = remove_entry(rename.target_directory, rename.target_name,
                                         files[*source].is_directory, rename.keeps_orphan);
      if (error) return error;
    }
    auto& source_entries = files[rename.source_directory].entries;
    source_entries.erase(std::string(rename.source_name));
    if (is_exchange) source_entries.emplace(rename.source_name, *target);
    files[rename.target_directory].entries[std::string(rename.target_name)] = *source;
    return {};
  }

  std::map<InodeId, File> files{{kRootInode, {.is_directory = true}}};
  uint64_t next_inode = 2;
};

}  // namespace cellfs::volume
