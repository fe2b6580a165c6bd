// What each read checks and returns. These run first from memory, and after kWouldBlock again on a
// disk thread; read_call.cc drives them.
#pragma once

#include "fileserver/calls/service_state.h"
#include "proto/access.pb.h"

namespace cellfs::fileserver {

// One attempt at a read.
class ReadContext {
 public:
  // `session` is null unless the call requests callbacks.
  ReadContext(ServiceState& state, const rpc::Call& call, const pb::ReadHeader& header,
              const ResolvedView& view, std::shared_ptr<Session> session, volume::ReadMode mode);

  const volume::Reader& get_reader() const { return source_.get_reader(); }
  ObjectKey make_key(InodeId inode) const { return {VolumeId{header.view().volume_id()}, inode}; }

  void fill_header(pb::ReadReplyHeader& reply_header);
  // Adds a callback if the call requested one.
  void fill_status(const volume::Inode& inode, auth::Rights rights, pb::FileStatus& status);
  // Makes the call run again after a concurrent deletion of the file in a filled status, so
  // that the client does not open a file that the deletion will not keep for it.
  void await_deletion(const pb::FileStatus& status);
  // Adds the contents of a small file to a filled status.
  Result<> inline_data(uint32_t max_data_bytes, pb::FileStatus& status);
  // Sets FileStatus.is_public.
  Result<> mark_public_file(const volume::Inode& file, pb::FileStatus& status);
  // Returns whether the session has a callback on the release that `view` resolved to.
  bool add_release_callback();
  // In a read-write view: whether the session has the callback on the whole volume.
  bool has_volume_callback() const { return grant_.allows_callbacks; }

  ServiceState& state;
  const rpc::Call& call;
  const pb::ReadHeader& header;
  const ResolvedView& view;
  const volume::ReadMode mode;
  std::optional<InodeId> awaited_file;  // If set, the call runs again when the file changes.

 private:
  ReaderSource source_;
  ReaderSource live_source_;
  AccessChecker live_access_;
  std::optional<AccessChecker> anonymous_access_;
  CallbackTable::Grant grant_;
  TimePoint grant_time_;
  size_t remaining_inline_bytes_ = kMaxIoBytes;

 public:
  AccessChecker access;
};

Result<> execute_call(ReadContext&, const pb::GetAttributes::Request&, pb::GetAttributes::Reply&);
Result<> execute_call(ReadContext&, const pb::GetManyAttributes::Request&,
                      pb::GetManyAttributes::Reply&);
Result<> execute_call(ReadContext&, const pb::Lookup::Request&, pb::Lookup::Reply&);
Result<> execute_call(ReadContext&, const pb::ListDirectory::Request&, pb::ListDirectory::Reply&);
Result<> execute_call(ReadContext&, const pb::ListSubdirectories::Request&,
                      pb::ListSubdirectories::Reply&);
Result<> execute_call(ReadContext&, const pb::SelectPrivateInodes::Request&,
                      pb::SelectPrivateInodes::Reply&);
Result<> execute_call(ReadContext&, const pb::ReadFile::Request&, pb::ReadFile::Reply&);
Result<> execute_call(ReadContext&, const pb::GetAcl::Request&, pb::GetAcl::Reply&);
Result<> execute_call(ReadContext&, const pb::GetExtendedAttributes::Request&,
                      pb::GetExtendedAttributes::Reply&);
Result<> execute_call(ReadContext&, const pb::SeekFile::Request&, pb::SeekFile::Reply&);
Result<> execute_call(ReadContext&, const pb::GetVolumeInfo::Request&, pb::GetVolumeInfo::Reply&);
Result<> execute_call(ReadContext&, const pb::ListChanges::Request&, pb::ListChanges::Reply&);
Result<> execute_call(ReadContext&, const pb::TestLock::Request&, pb::TestLock::Reply&);
Result<> execute_call(ReadContext&, const pb::RenewHolds::Request&, pb::RenewHolds::Reply&);

}  // namespace cellfs::fileserver
