#include "cli/tree_walk.h"

#include "tree_copy/transfer.h"

namespace cellfs::cli {
namespace {

constexpr size_t kConcurrentListings = 32;

Task<Result<>> visit_entries(const Directory& directory, const ListingPage& page,
                             const EntryVisitor& visit_entry, std::vector<Directory>& next_level) {
  for (const pb::DirectoryEntry& entry : page) {
    Path path = directory.path / entry.name();
    CO_TRY_ASSIGN(const bool is_entered, co_await visit_entry(path, entry));
    if (is_entered && entry.type() == pb::FILE_TYPE_DIRECTORY) {
      next_level.push_back(
          {{directory.address.view, InodeId{entry.inode()}}, std::move(path), directory.depth + 1});
    }
  }
  co_return {};
}

Task<Result<>> visit_directory(FileContext& context, const Directory& directory,
                               const EntryVisitor& visit_entry,
                               std::vector<Directory>& next_level) {
  const auto visit_page = [&](const ListingPage& page) {
    return visit_entries(directory, page, visit_entry, next_level);
  };
  const Result<> result = co_await visit_listing(context, directory.address, visit_page);
  if (result || result.error().code == ErrorCode::kAccessDenied ||
      (result.error().code == ErrorCode::kStale && directory.depth > 0)) {
    co_return {};
  }
  co_return result;
}

}  // namespace

Task<Result<>> visit_listing(FileContext& context, client::InodeAddress directory,
                             std::function<Task<Result<>>(const ListingPage&)> visit_page) {
  pb::ListDirectory::Request request;
  request.set_directory(std::to_underlying(directory.inode));
  request.set_includes_status(true);
  while (true) {
    CO_TRY_ASSIGN(const auto reply, co_await context.client.read<pb::ListDirectory>(
                                        directory.view, request, context.options));
    CO_TRY(co_await visit_page(reply.entries()));
    if (reply.is_complete()) co_return {};
    request.set_after_name(reply.entries().rbegin()->name());
  }
}

Task<Result<>> walk_tree(FileContext& context, Directory top, EntryVisitor visit_entry) {
  for (std::vector<Directory> level = {std::move(top)}; !level.empty();) {
    std::vector<Directory> next_level;
    CO_TRY(co_await client::run_until_error(level.size(), kConcurrentListings, [&](size_t index) {
      return visit_directory(context, level[index], visit_entry, next_level);
    }));
    level = std::move(next_level);
  }
  co_return {};
}

}  // namespace cellfs::cli
