#include "tree_copy/tree_builder.h"

#include <ranges>

#include "tree_copy/transfer.h"

namespace cellfs::client {

TreeBuilder::TreeBuilder(Client& client, std::vector<TreeEntry> entries, EntryAddress target,
                         CallOptions options)
    : client_(client),
      entries_(std::move(entries)),
      target_(std::move(target)),
      options_(options) {}

template <typename Method>
Task<Result<>> TreeBuilder::send_mutation(Method::Request request) {
  CO_TRY(co_await client_.mutate<Method>(target_.directory.view, std::move(request), options_));
  co_return {};
}

EntryAddress TreeBuilder::get_target(const TreeEntry& entry) {
  if (&entry == &entries_.front()) return target_;
  return {{target_.directory.view, InodeId{new_inodes_[entry.directory]}}, entry.name};
}

Task<Result<>> TreeBuilder::create_entries() {
  std::vector<const TreeEntry*> directories;
  std::vector<const TreeEntry*> files;
  std::vector<const TreeEntry*> links;
  for (const TreeEntry& entry : entries_) {
    const bool is_first_name = new_inodes_.emplace(entry.get_attributes().inode(), 0).second;
    (entry.is_directory() ? directories : is_first_name ? files : links).push_back(&entry);
  }
  const auto run_step = [this](const auto& entries, size_t concurrency, auto step) {
    return run_until_error(entries.size(), concurrency, [this, &entries, step](size_t index) {
      return (this->*step)(*entries[index]);
    });
  };
  CO_TRY(co_await run_step(directories, 1, &TreeBuilder::create_entry));
  CO_TRY(co_await run_step(files, kConcurrentSmallFiles, &TreeBuilder::create_entry));
  CO_TRY(co_await run_step(links, kConcurrentSmallFiles, &TreeBuilder::link_entry));
  co_return co_await run_step(directories, kConcurrentSmallFiles,
                              &TreeBuilder::set_modification_time);
}

Task<Result<>> TreeBuilder::create_entry(const TreeEntry& entry) {
  const pb::Attributes& source = entry.get_attributes();
  auto request = make_create_request(get_target(entry), source.type(), source.mode());
  request.set_target(source.target());
  request.set_device_number(source.device_number());
  pb::AttributeChanges& attributes = *request.mutable_attributes();
  attributes.set_owner(source.owner());
  attributes.set_group(source.group());
  attributes.set_access_time_ns(source.access_time_ns());
  attributes.set_modification_time_ns(source.modification_time_ns());
  if (source.type() == pb::FILE_TYPE_REGULAR) attributes.set_size(source.size());
  CO_TRY_ASSIGN(const auto reply, co_await client_.mutate<pb::CreateFile>(
                                      target_.directory.view, std::move(request), options_));
  const uint64_t inode = new_inodes_[source.inode()] = reply.child().attributes().inode();
  if (entry.is_directory() && entry.inode.has_acl()) {
    pb::SetAcl::Request acl_request;
    acl_request.set_directory(inode);
    acl_request.set_replaces_all(true);
    *acl_request.mutable_changes() = entry.inode.acl();
    CO_TRY(co_await send_mutation<pb::SetAcl>(std::move(acl_request)));
  }
  for (const pb::ExtendedAttribute& attribute : entry.inode.extended_attributes()) {
    pb::SetExtendedAttribute::Request attribute_request;
    attribute_request.set_inode(inode);
    attribute_request.set_name(attribute.name());
    attribute_request.set_value(attribute.value());
    CO_TRY(co_await send_mutation<pb::SetExtendedAttribute>(std::move(attribute_request)));
  }
  co_return {};
}

Task<Result<>> TreeBuilder::link_entry(const TreeEntry& entry) {
  pb::LinkFile::Request request;
  request.set_inode(new_inodes_[entry.get_attributes().inode()]);
  request.set_directory(new_inodes_[entry.directory]);
  request.set_name(entry.name);
  return send_mutation<pb::LinkFile>(std::move(request));
}

Task<Result<>> TreeBuilder::set_modification_time(const TreeEntry& entry) {
  pb::SetAttributes::Request request;
  request.set_inode(new_inodes_[entry.get_attributes().inode()]);
  request.mutable_changes()->set_modification_time_ns(
      entry.get_attributes().modification_time_ns());
  return send_mutation<pb::SetAttributes>(std::move(request));
}

Task<Result<>> TreeBuilder::write_data(const pb::Attributes& inode, uint64_t offset,
                                       std::string data) {
  if (is_all_zeros(data)) co_return {};
  queued_bytes_ += data.size();
  pb::WriteFile::Request& request = writes_.emplace_back();
  request.set_inode(new_inodes_[inode.inode()]);
  request.set_offset(offset);
  request.set_data(std::move(data));
  request.mutable_attributes()->set_modification_time_ns(inode.modification_time_ns());
  if (writes_.size() < kConcurrentSmallFiles && queued_bytes_ < kChunksInFlight * kMaxIoBytes) {
    co_return {};
  }
  co_return co_await flush_writes();
}

Task<Result<>> TreeBuilder::flush_writes() {
  std::vector<pb::WriteFile::Request> writes = std::exchange(writes_, {});
  queued_bytes_ = 0;
  co_return co_await run_until_error(writes.size(), kConcurrentSmallFiles, [&](size_t index) {
    return send_mutation<pb::WriteFile>(std::move(writes[index]));
  });
}

Task<> TreeBuilder::remove_entries() {
  for (const TreeEntry& entry : std::views::reverse(entries_)) {
    const InodeId inode{new_inodes_[entry.get_attributes().inode()]};
    if (inode == InodeId{}) continue;
    // The caller's options may have expired or been cancelled.
    const Result<> removed =
        co_await remove_entry(client_, get_target(entry), entry.get_attributes().type(),
                              {.deadline = Clock::now() + 5s}, {.inode = inode});
    if (!removed && removed.error().code != ErrorCode::kNotFound) co_return;
  }
}

}  // namespace cellfs::client
