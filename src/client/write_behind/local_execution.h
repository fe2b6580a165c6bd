// Executes a mutation as the server will. A refusal there would lose the changes that follow, so it
// accepts only the common cases that certainly succeed, and leaves the rest to the server. No I/O.
#pragma once

#include "client/write_behind/overlay.h"

namespace cellfs::client {

// What the client has cached below the overlay. An empty result is a miss.
class StoredState {
 public:
  virtual ~StoredState() = default;
  virtual std::optional<LocalStatus> find_status(InodeId inode) = 0;
  virtual std::optional<InodeId> find_name(InodeId directory, std::string_view name) = 0;
  virtual std::shared_ptr<const std::vector<DirectoryEntry>> find_listing(InodeId directory) = 0;
};

// What the holder of a lease may do.
struct Allowance {
  int32_t user = 0;
  bool is_administrator = false;
  uint64_t version = 0;  // Of the last change.
  int64_t time_ns = 0;   // For the next one.
  uint64_t next_inode = 0;
  uint64_t available_bytes = 0;
  uint64_t available_files = 0;
};

// Executes one mutation, and changes none of its arguments.
class LocalExecution {
 public:
  // A status, or the entry `name` of a directory.
  struct Miss {
    InodeId inode{};
    std::optional<std::string> name;

    bool operator==(const Miss&) const = default;
  };

  LocalExecution(const Overlay& overlay, StoredState& stored_state, const Allowance& allowance)
      : overlay_(overlay), stored_state_(stored_state), allowance_(allowance) {}

  // These fail with kWouldBlock after a miss, and with kUnsupported if only the server can decide.
  Result<pb::CreateFile::Reply> execute_request(const pb::CreateFile::Request& request);
  Result<pb::WriteFile::Reply> execute_request(const pb::WriteFile::Request& request);
  Result<pb::SetAttributes::Reply> execute_request(const pb::SetAttributes::Request& request);
  Result<pb::RemoveFile::Reply> execute_request(const pb::RemoveFile::Request& request);
  Result<pb::RenameFile::Reply> execute_request(const pb::RenameFile::Request& request);
  Result<pb::LinkFile::Reply> execute_request(const pb::LinkFile::Request& request);

  const Miss& get_miss() const { return miss_; }
  // After a success: the change, and the new statuses of its inodes.
  Change change;
  boost::container::small_vector<LocalStatus, 4> statuses;

 private:
  Result<LocalStatus> load_status(InodeId inode);
  Result<LocalStatus> load_directory(uint64_t inode);
  Result<LocalStatus> load_writable_inode(uint64_t inode);
  // Empty if the name is missing.
  Result<std::optional<LocalStatus>> load_child(uint64_t directory, const std::string& name);
  Result<> check_depth(const LocalStatus& directory);
  Result<> check_empty(const LocalStatus& directory);
  Result<> check_attribute_changes(const pb::Attributes& current,
                                   const pb::AttributeChanges& changes) const;
  Result<> check_transfer(const LocalStatus& file, uint64_t directory);
  Result<> charge_bytes(uint64_t byte_count);
  uint32_t derive_file_rights(const LocalStatus& directory) const;

  // The rest follow the last check.
  void stamp_change(std::initializer_list<const LocalStatus*> inodes);
  void touch_inode(LocalStatus& inode) const;
  void touch_contents(LocalStatus& inode) const;
  void set_entry(LocalStatus& directory, const std::string& name, const LocalStatus* child);
  void remove_link(LocalStatus& child) const;
  void apply_attribute_changes(LocalStatus& inode, const pb::AttributeChanges& changes);
  void report_status(LocalStatus inode, uint64_t previous_data_version, pb::FileStatus& status);

  const Overlay& overlay_;
  StoredState& stored_state_;
  const Allowance& allowance_;
  Miss miss_;
};

}  // namespace cellfs::client
