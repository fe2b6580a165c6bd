#include "load/clients/recorded_access.h"

namespace cellfs::load {

using std::to_underlying;

void Recorder::add_disk_error(std::string kind, std::string message, int64_t begin_ns) const {
  pb::RunReport::DiskError& error = *report.add_disk_errors();
  error.set_kind(std::move(kind));
  error.set_message(std::move(message));
  error.set_begin_ns(begin_ns);
  error.set_end_ns(plan.get_elapsed_ns());
}

Task<Result<>> RecordedAccess::stat_file(InodeId inode) {
  Record record = begin_record(RecordKind::kStatus, inode);
  auto status = co_await client.get_status(view, inode, options);
  if (!status) co_return finish_failure(record, std::move(status).error());
  finish_read(record, *status);
  co_return Result<>{};
}

Task<Result<>> RecordedAccess::lookup_initial_name(InodeId directory, std::string name,
                                                   std::optional<InodeId> expected_inode) {
  Record record = begin_record(expected_inode ? RecordKind::kStatus : RecordKind::kMissingName,
                               expected_inode.value_or(directory));
  auto result = co_await client.lookup_name(view, directory, name, options);
  if (!result) co_return finish_failure(record, std::move(result).error());
  if (result->child.has_value() != expected_inode.has_value()) {
    report_violation(Violation::kWrongData, record,
                     name + (expected_inode ? " is missing" : " exists"));
  } else if (expected_inode) {
    finish_read(record, *result->child);
  } else if (view.kind == pb::VIEW_KIND_RELEASE) {
    finish_record(record, result->view.number);
  }
  co_return Result<>{};
}

Task<Result<>> RecordedAccess::lookup_created_name(const CreatedName& entry) {
  Record record = begin_record(RecordKind::kStatus, entry.inode);
  const bool was_removed = entry.is_removed;
  auto result = co_await client.lookup_name(view, entry.directory, entry.name, options);
  if (!result) co_return finish_failure(record, std::move(result).error());
  if (result->child ? was_removed : !entry.is_removal_started) {
    report_violation(Violation::kStaleRead, record,
                     fmt::format("the lookup of {} omits its acknowledged {}", entry.name,
                                 was_removed ? "removal" : "creation"));
  } else if (result->child && result->child->get_inode() != entry.inode) {
    report_violation(Violation::kWrongData, record, entry.name + " has another inode");
  } else if (result->child) {
    check_ownership(record, result->child->attributes, /*is_directory=*/false, entry.owner);
  }
  co_return Result<>{};
}

Task<Result<>> RecordedAccess::list_directory(InodeId directory) {
  Record record = begin_record(RecordKind::kList, directory);
  auto listing = co_await client.list_directory(view, directory, options);
  if (!listing) co_return finish_failure(record, std::move(listing).error());
  if (!listing->is_atomic) record.kind = RecordKind::kListInitialNames;
  for (const client::DirectoryEntry& entry : *listing->entries) {
    if (listing->is_atomic || is_initial_name(entry.name)) {
      record.value += hash_entry(entry.name, entry.inode);
    }
  }
  finish_read(record, listing->directory);
  co_return Result<>{};
}

Task<Result<>> RecordedAccess::read_file(InodeId inode, uint64_t offset, uint64_t length) {
  for (uint64_t done = 0; done < length; done += kMaxIoBytes) {
    Record record = begin_record(RecordKind::kRead, inode);
    record.offset = offset + done;
    record.length = std::min(kMaxIoBytes, length - done);
    auto result = co_await client.read_file(view, inode, record.offset, record.length, options);
    if (!result) co_return finish_failure(record, std::move(result).error());
    record.value = compute_checksum(result->data);
    data_bytes += result->data.size();
    finish_read(record, result->status);
    if (result->data.size() < record.length) break;
  }
  co_return Result<>{};
}

Task<Result<>> RecordedAccess::write_file(InodeId inode, std::optional<uint64_t> offset,
                                          uint64_t length, uint64_t content_seed) {
  for (uint64_t done = 0; done < length; done += kMaxIoBytes) {
    Record record = begin_record(offset ? RecordKind::kWrite : RecordKind::kAppend, inode,
                                 derive_seed(content_seed, done));
    record.offset = offset ? *offset + done : 0;
    record.length = std::min(kMaxIoBytes, length - done);
    pb::WriteFile::Request request;
    request.set_inode(to_underlying(inode));
    request.set_offset(record.offset);
    request.set_is_append(!offset);
    request.set_data(generate_content(record.value, record.length));
    const bool loses_reply = recorder.fault_injector.alter_write(*request.mutable_data());
    auto reply = co_await client.mutate<pb::WriteFile>(view, std::move(request), options);
    if (loses_reply) reply = make_error(ErrorCode::kOutcomeUnknown, "injected fault");
    if (!reply) co_return finish_failure(record, std::move(reply).error());
    if (!offset) record.offset = reply->offset();
    data_bytes += record.length;
    finish_mutation(record, reply->status());
  }
  co_return Result<>{};
}

Task<Result<>> RecordedAccess::set_access_time(InodeId inode, int64_t time_ns) {
  Record record = begin_record(RecordKind::kSetAttributes, inode, time_ns);
  pb::SetAttributes::Request request;
  request.set_inode(to_underlying(inode));
  request.mutable_changes()->set_access_time_ns(time_ns);
  auto reply = co_await client.mutate<pb::SetAttributes>(view, std::move(request), options);
  if (!reply) co_return finish_failure(record, std::move(reply).error());
  finish_mutation(record, reply->status());
  co_return Result<>{};
}

Task<Result<>> RecordedAccess::create_file(CreatedName& entry) {
  Record record = begin_record(RecordKind::kChangeEntries, entry.directory, hash_entry(entry.name));
  pb::CreateFile::Request request;
  request.set_directory(to_underlying(entry.directory));
  request.set_name(entry.name);
  request.set_type(pb::FILE_TYPE_REGULAR);
  request.mutable_attributes()->set_mode(kFileMode);
  auto reply = co_await client.mutate<pb::CreateFile>(view, std::move(request), options);
  if (!reply) co_return finish_failure(record, std::move(reply).error());
  check_ownership(record, reply->child().attributes(), /*is_directory=*/false, entry.owner);
  entry.inode = InodeId{reply->child().attributes().inode()};
  finish_mutation(record, reply->directory());
  co_return Result<>{};
}

Task<Result<>> RecordedAccess::remove_file(CreatedName& entry) {
  Record record =
      begin_record(RecordKind::kChangeEntries, entry.directory, -hash_entry(entry.name));
  pb::RemoveFile::Request request;
  request.set_directory(to_underlying(entry.directory));
  request.set_name(entry.name);
  entry.is_removal_started = true;
  auto reply = co_await client.mutate<pb::RemoveFile>(view, std::move(request), options);
  if (!reply) co_return finish_failure(record, std::move(reply).error());
  entry.is_removed = true;
  finish_mutation(record, reply->directory());
  co_return Result<>{};
}

Task<Result<>> RecordedAccess::rename_file(CreatedName& source, CreatedName& target) {
  const bool changes_directory = source.directory != target.directory;
  Record removal =
      begin_record(RecordKind::kChangeEntries, source.directory, -hash_entry(source.name));
  Record addition = begin_record(RecordKind::kChangeEntries, target.directory,
                                 hash_entry(target.name) + (changes_directory ? 0 : removal.value));
  pb::RenameFile::Request request;
  request.set_source_directory(to_underlying(source.directory));
  request.set_source_name(source.name);
  request.set_target_directory(to_underlying(target.directory));
  request.set_target_name(target.name);
  source.is_removal_started = true;
  auto reply = co_await client.mutate<pb::RenameFile>(view, std::move(request), options);
  if (!reply) {
    if (changes_directory) finish_failure(removal, reply.error());
    co_return finish_failure(addition, std::move(reply).error());
  }
  source.is_removed = true;
  target.inode = source.inode;
  if (changes_directory) finish_mutation(removal, reply->source_directory());
  finish_mutation(addition, reply->target_directory());
  co_return Result<>{};
}

Record RecordedAccess::begin_record(RecordKind kind, InodeId inode, uint64_t value) const {
  Record record = prototype;
  record.kind = kind;
  record.inode = inode;
  record.value = value;
  if (record.release < kFirstDumpView) record.begin_ns = recorder.plan.get_elapsed_ns();
  return record;
}

void RecordedAccess::finish_record(Record& record, uint64_t release) {
  record.end_ns = recorder.plan.get_elapsed_ns();
  if (view.kind == pb::VIEW_KIND_RELEASE) record.release = release;
  recorder.fault_injector.alter_result(record);
  recorder.add_record(record);
}

void RecordedAccess::finish_read(Record& record, const client::Status& status) {
  record.set_attributes(status.attributes);
  if (status.get_inode() != record.inode) {
    report_violation(Violation::kWrongData, record, "the reply has another inode");
  }
  check_ownership(record, status.attributes, record.is_directory());
  finish_record(record, status.view.number);
}

void RecordedAccess::finish_mutation(Record& record, const pb::FileStatus& status) {
  record.set_attributes(status.attributes());
  check_ownership(record, status.attributes(), record.is_directory());
  if (record.kind != RecordKind::kSetAttributes) {
    record.previous_data_version = status.previous_data_version();
  }
  finish_record(record);
}

std::unexpected<Error> RecordedAccess::finish_failure(Record& record, Error error) {
  const bool is_disk_error = is_damage_error(error.code) || error.code == ErrorCode::kNoSpace;
  if (error.code == ErrorCode::kOutcomeUnknown && record.is_mutation()) {
    record.is_outcome_unknown = true;
    finish_record(record);
  } else if (is_disk_error && recorder.plan.allows_io_errors && !record.is_final) {
    recorder.add_disk_error(is_damage_error(error.code) ? "EIO" : "ENOSPC", error.message,
                            record.begin_ns);
  } else if (is_damage_error(error.code)) {
    record.kind = RecordKind::kIoError;
    record.value = view.kind;
    finish_record(record);
  } else if (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kExists) {
    // No operation names a missing inode or a name that is in use.
    report_violation(Violation::kWrongData, record, error.message);
  }
  return std::unexpected(std::move(error));
}

// No operation changes a mode, an owner or a group.
void RecordedAccess::check_ownership(const Record& record, const pb::Attributes& attributes,
                                     bool is_directory, int32_t expected_owner) {
  const uint32_t mode = attributes.mode();
  if (InodeId{attributes.inode()} == kRootInode ||
      (mode == (is_directory ? kDirectoryMode : kFileMode) &&
       attributes.owner() == expected_owner && attributes.group() == kInitialGroup)) {
    return;
  }
  report_violation(Violation::kWrongData, record,
                   fmt::format("inode {} has the unexpected mode {:o}, owner {} or group {}",
                               attributes.inode(), mode, attributes.owner(), attributes.group()));
}

void RecordedAccess::report_violation(Violation kind, const Record& record,
                                      std::string_view reason) {
  add_violation(
      recorder.report, kind,
      fmt::format("volume {}: {}: {}", recorder.plan.workload.get_volume_name(record.volume),
                  format_record(record), reason));
}

}  // namespace cellfs::load
