// cellfs mountpoint: the entries that join volumes into one tree.
#include <nlohmann/json.hpp>

#include "cli/file_context.h"
#include "cli/output.h"

namespace cellfs::cli {
namespace {

constexpr char kPathHelp[] = "A path inside a mount, or VOLUME:/PATH";

class CreateMountPoint : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", path_, kPathHelp);
    arguments.add_required("NAME", volume_name_, "The volume that appears at PATH");
    arguments.add_flag("--read-write", is_read_write_,
                       "Lead to the read-write volume even if it has releases");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY(co_await context.client.locate_mount_point({}, "%" + volume_name_, context.options));
    CO_TRY_ASSIGN(const client::EntryAddress entry, co_await context.resolve_entry(path_));
    CO_TRY(co_await check_unreserved(context.client, entry, context.options));
    auto request = make_create_request(entry, pb::FILE_TYPE_MOUNT_POINT, 0755);
    request.set_target((is_read_write_ ? "%" : "#") + volume_name_);
    CO_TRY(name_argument(co_await context.client.mutate<pb::CreateFile>(entry.directory.view,
                                                                        request, context.options),
                         path_));
    co_return {};
  }

  std::string path_;
  std::string volume_name_;
  bool is_read_write_ = false;
};

class MountPointCommand : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("PATH", path_, kPathHelp);
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    CO_TRY_ASSIGN(const client::EntryAddress entry, co_await context.resolve_entry(path_));
    CO_TRY_ASSIGN(
        const client::Status status,
        name_argument(co_await get_entry_status(context.client, entry, context.options), path_));
    if (status.attributes.type() != pb::FILE_TYPE_MOUNT_POINT) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} is not a mount point", path_);
    }
    co_return name_argument(co_await run_on_entry(context, entry, status.attributes), path_);
  }

  virtual Task<Result<>> run_on_entry(FileContext& context, const client::EntryAddress& entry,
                                      const pb::Attributes& attributes) = 0;

  std::string path_;
};

class ShowMountPoint : public MountPointCommand {
  Task<Result<>> run_on_entry(FileContext& context, const client::EntryAddress& /*entry*/,
                              const pb::Attributes& attributes) override {
    const std::string& target = attributes.target();
    print_result({{"volume", target.substr(target.empty() ? 0 : 1)},
                  {"is_read_write", target.starts_with('%')}},
                 context.cell.options.prints_json);
    co_return {};
  }
};

class RemoveMountPoint : public MountPointCommand {
  Task<Result<>> run_on_entry(FileContext& context, const client::EntryAddress& entry,
                              const pb::Attributes& attributes) override {
    return remove_entry(context.client, entry, pb::FILE_TYPE_MOUNT_POINT, context.options,
                        {.inode = InodeId{attributes.inode()}});
  }
};

const Registration<CreateMountPoint> kCreate("mountpoint create", "Make a volume appear at a path",
                                             "cellfs mountpoint create root.cell:/ana user.ana");
const Registration<ShowMountPoint> kShow("mountpoint show", "Show which volume a mount point names",
                                         "cellfs mountpoint show root.cell:/ana");
const Registration<RemoveMountPoint> kRemove("mountpoint remove",
                                             "Remove a mount point, and leave its volume as it is",
                                             "cellfs mountpoint remove root.cell:/ana");

}  // namespace
}  // namespace cellfs::cli
