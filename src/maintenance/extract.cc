#include "maintenance/extract.h"

#include <archive.h>
#include <archive_entry.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <set>

#include "base/clock.h"
#include "base/file_types.h"
#include "base/limits.h"
#include "base/log.h"
#include "maintenance/dump_tree.h"

namespace cellfs::maintenance {
namespace {

mode_t get_archive_type(pb::FileType type) {
  switch (type) {
    case pb::FILE_TYPE_REGULAR:
      return AE_IFREG;
    case pb::FILE_TYPE_DIRECTORY:
      return AE_IFDIR;
    case pb::FILE_TYPE_FIFO:
      return AE_IFIFO;
    default:
      return AE_IFLNK;
  }
}

// Also reports the write errors that NFS defers until close, whose result libarchive ignores.
Result<> sync_file_system(const Path& path) {
  TRY_ASSIGN(const File directory,
             File::open(std::filesystem::absolute(path).parent_path(), O_RDONLY));
  if (syncfs(directory.get_descriptor()) == 0) return {};
  return make_system_error(errno, "cannot sync " + path.string());
}

// libarchive 3.6 names a sparse file by its ustar header, which truncates longer parts.
bool fits_ustar_header(const Path& path) {
  constexpr size_t kMaxFileNameBytes = 96;
  constexpr size_t kMaxDirectoryPathBytes = 150;
  return path.filename().native().size() <= kMaxFileNameBytes &&
         path.parent_path().native().size() <= kMaxDirectoryPathBytes;
}

// GNU tar reads each range of a sparse file as whole blocks.
void add_sparse_map(archive_entry* entry, const DumpNode& node) {
  constexpr uint64_t kBlockBytes = 512;
  const uint64_t size = node.inode.attributes().size();
  uint64_t mapped_end = 0;
  for (const auto& [start, end] : node.data_ranges) {
    const uint64_t block_start = std::max(mapped_end, start / kBlockBytes * kBlockBytes);
    mapped_end = std::min(size, (end + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
    if (mapped_end > block_start)
      archive_entry_sparse_add_entry(entry, block_start, mapped_end - block_start);
  }
  if (node.data_ranges.empty() && size > 0) archive_entry_sparse_add_entry(entry, 0, 0);
}

bool has_all_owner_permissions(const DumpNode& directory) {
  return (directory.inode.attributes().mode() & S_IRWXU) == S_IRWXU;
}

// GNU tar creates such a symlink last, and its further names only in directories that are writable.
bool needs_separate_symlinks(const DumpNode& symlink, const std::set<Path>& read_only_directories) {
  const Path target = symlink.inode.attributes().target();
  return (target.is_absolute() || std::ranges::count(target, Path("..")) > 0) &&
         std::ranges::any_of(symlink.paths, [&](const std::string& path) {
           return read_only_directories.contains(Path(path).parent_path());
         });
}

// libarchive writes an archive and a directory tree through one interface.
class ArchiveWriter {
 public:
  Result<> open(const ExtractOptions& options) {
    writes_tar_ = options.writes_tar;
    output_path_ = options.output_path;
    archive_.reset(writes_tar_ ? archive_write_new() : archive_write_disk_new());
    if (!writes_tar_) {
      return check_status(archive_write_disk_set_options(
          archive_.get(), ARCHIVE_EXTRACT_TIME | ARCHIVE_EXTRACT_PERM | ARCHIVE_EXTRACT_XATTR));
    }
    TRY(check_status(archive_write_set_format_pax(archive_.get())));
    TRY(check_status(archive_write_set_options(archive_.get(), "hdrcharset=BINARY")));
    TRY_ASSIGN(file_, options.output_path == "-"
                          ? open_standard_output()
                          : File::open(options.output_path, O_WRONLY | O_CREAT | O_EXCL));
    return check_status(archive_write_open_fd(archive_.get(), file_->get_descriptor()));
  }

  // Ends the previous node, and writes the header of `node`, unless it is null.
  Result<> start_node(const DumpNode* node) {
    if (const DumpNode* previous = std::exchange(node_, node)) {
      if (is_regular(*previous)) TRY(write_data(previous->inode.attributes().size(), {}));
      for (size_t index = 1; index < previous->paths.size(); ++index)
        TRY(write_header(*previous, index));
    }
    offset_ = 0;
    return node ? write_header(*node, 0) : Result<>();
  }

  // GNU tar applies a directory's mode before its files arrive. Other programs apply the first or
  // the last header of a path, so the added header precedes a further one with the stored mode.
  Result<> make_writable(const DumpNode& directory) {
    if (!writes_tar_ || has_all_owner_permissions(directory)) return {};
    return write_header(directory, 0, /*added_mode_bits=*/S_IRWXU);
  }

  bool has_node() const { return node_ != nullptr; }
  const std::vector<std::string>& get_metadata_problems() const { return metadata_problems_; }

  Result<> write_data(uint64_t offset, std::string_view data) {
    if (!writes_tar_) {
      return data.empty() ? Result<>()
                          : check_status(archive_write_data_block(archive_.get(), data.data(),
                                                                  data.size(), offset));
    }
    // The tar writer expects the holes as input, and skips them by the sparse map.
    static const std::string zeros(kMiB, '\0');
    while (offset_ < offset) {
      const size_t size = std::min(zeros.size(), offset - offset_);
      TRY(check_status(archive_write_data(archive_.get(), zeros.data(), size)));
      offset_ += size;
    }
    offset_ += data.size();
    return check_status(archive_write_data(archive_.get(), data.data(), data.size()));
  }

  Result<> close() {
    TRY(start_node(nullptr));
    TRY(check_entry_status(archive_write_finish_entry(archive_.get())));
    TRY(check_status(archive_write_close(archive_.get())));
    return writes_tar_ ? file_->flush() : sync_file_system(output_path_);
  }

 private:
  static bool is_regular(const DumpNode& node) {
    return node.inode.attributes().type() == pb::FILE_TYPE_REGULAR;
  }

  // Every path but the first is a hard link.
  Result<> write_header(const DumpNode& node, size_t path_index, mode_t added_mode_bits = 0) {
    const std::unique_ptr<archive_entry, void (*)(archive_entry*)> owner(archive_entry_new(),
                                                                         archive_entry_free);
    archive_entry* entry = owner.get();
    const pb::Attributes& attributes = node.inode.attributes();
    const Duration modification_time(attributes.modification_time_ns());
    const auto seconds = std::chrono::floor<std::chrono::seconds>(modification_time);
    archive_entry_copy_pathname(entry, node.paths[path_index].c_str());
    // Without the set-ID bits of files and privileged attributes, because root may be extracting.
    const mode_t omitted_bits =
        attributes.type() == pb::FILE_TYPE_DIRECTORY ? 0 : S_ISUID | S_ISGID;
    if ((attributes.mode() & omitted_bits) != 0)
      log_warning("omitting the set-ID bits of {}", node.paths[path_index]);
    archive_entry_set_mode(entry, get_archive_type(attributes.type()) | added_mode_bits |
                                      (attributes.mode() & ALLPERMS & ~omitted_bits));
    for (const pb::ExtendedAttribute& attribute : node.inode.extended_attributes()) {
      if (!attribute.name().starts_with("user.")) continue;
      archive_entry_xattr_add_entry(entry, attribute.name().c_str(), attribute.value().data(),
                                    attribute.value().size());
    }
    archive_entry_set_uid(entry, attributes.owner());
    archive_entry_set_gid(entry, attributes.group());
    archive_entry_set_mtime(entry, seconds.count(), (modification_time - seconds).count());
    if (path_index > 0) {
      archive_entry_copy_hardlink(entry, node.paths.front().c_str());
    } else if (is_regular(node)) {
      archive_entry_set_size(entry, attributes.size());
      if (!writes_tar_ || fits_ustar_header(node.paths.front())) add_sparse_map(entry, node);
    } else if (!attributes.target().empty()) {
      archive_entry_copy_symlink(entry, attributes.target().c_str());
    }
    // archive_write_header would end the previous entry too, but drops its errors.
    TRY(check_entry_status(archive_write_finish_entry(archive_.get())));
    entry_path_ = node.paths[path_index];
    return check_entry_status(archive_write_header(archive_.get(), entry));
  }

  // A warning means that metadata, such as an extended attribute, could not be kept. But libarchive
  // ignores the result of close, so a deferred write error appears only when it sets the times.
  Result<> check_entry_status(int status) {
    const int error_number = archive_errno(archive_.get());
    const bool may_lack_data = error_number == ENOSPC || error_number == EDQUOT ||
                               error_number == EIO || error_number == ETIMEDOUT;
    Result<> result = check_status(status);
    if (status != ARCHIVE_WARN || may_lack_data) return result;
    metadata_problems_.push_back(fmt::format("{}: {}", entry_path_, result.error().message));
    return {};
  }

  Result<> check_status(la_ssize_t status) const {
    if (status >= ARCHIVE_OK) return {};
    const char* message = archive_error_string(archive_.get());
    return make_system_error(archive_errno(archive_.get()),
                             message ? message : "cannot write the output");
  }

  Path output_path_;
  std::optional<File> file_;
  std::unique_ptr<archive, int (*)(archive*)> archive_{nullptr, archive_write_free};
  bool writes_tar_ = false;
  const DumpNode* node_ = nullptr;
  uint64_t offset_ = 0;
  std::string entry_path_;
  std::vector<std::string> metadata_problems_;
};

// GNU tar sets a directory's mode and time at the next member outside it, but files are in inode
// order. So an archive ends with its directories again, depth-first. They include the symlinks,
// some of which GNU tar creates last: it defers only the directories that it has not left yet.
Result<> write_trailing_nodes(ArchiveWriter& writer, std::vector<const DumpNode*> nodes) {
  const auto get_sort_key = [](unsigned char byte) { return byte == '/' ? 0 : byte; };
  std::ranges::sort(nodes, [&](const DumpNode* left, const DumpNode* right) {
    return std::ranges::lexicographical_compare(left->paths.front(), right->paths.front(), {},
                                                get_sort_key, get_sort_key);
  });
  for (const DumpNode* node : nodes) TRY(writer.start_node(node));
  return {};
}

// Returns the paths that were left out because their data is damaged.
Result<std::vector<std::string>> write_tree(ArchiveWriter& writer, DumpTree& tree,
                                            uint64_t top_inode, stream::RecordSource& source,
                                            const ExtractOptions& options) {
  const Path tar_path =
      "." / ("/" / Path(options.volume_path) / "").lexically_normal().relative_path();
  std::vector<const DumpNode*> trailing_nodes;
  std::deque<DumpNode> separate_symlinks;
  std::set<Path> read_only_directories;
  for (const DumpNode* directory : assign_paths(
           tree, top_inode, options.writes_tar ? tar_path.parent_path() : options.output_path)) {
    TRY(writer.start_node(directory));
    TRY(writer.make_writable(*directory));
    if (options.writes_tar) trailing_nodes.push_back(directory);
    if (!has_all_owner_permissions(*directory))
      read_only_directories.emplace(directory->paths.front());
  }
  std::vector<std::string> damaged_paths;
  TRY(stream::visit_records(source, [&](pb::StreamRecord& record) -> Result<> {
    if (record.range().has_data() && writer.has_node())
      return writer.write_data(record.range().offset(), record.range().data());
    if (!record.has_inode()) return {};
    const DumpNode& node = get_dump_node(tree, record.inode().attributes().inode());
    const pb::FileType type = node.inode.attributes().type();
    if (node.is_damaged)
      damaged_paths.insert(damaged_paths.end(), node.paths.begin(), node.paths.end());
    const bool is_written = !node.paths.empty() && !node.is_damaged &&
                            type != pb::FILE_TYPE_DIRECTORY && type != pb::FILE_TYPE_SOCKET &&
                            !is_device(type);
    // A further name could lie in a directory that precedes the symlink.
    const bool is_trailing =
        is_written && options.writes_tar && type == pb::FILE_TYPE_SYMLINK &&
        (node.paths.size() == 1 || needs_separate_symlinks(node, read_only_directories));
    if (!is_trailing) return writer.start_node(is_written ? &node : nullptr);
    for (const std::string& path : node.paths) {
      DumpNode& symlink = separate_symlinks.emplace_back();
      symlink.inode = node.inode;
      symlink.paths = {path};
      trailing_nodes.push_back(&symlink);
    }
    return writer.start_node(nullptr);
  }));
  TRY(write_trailing_nodes(writer, std::move(trailing_nodes)));
  TRY(writer.close());
  return damaged_paths;
}

}  // namespace

Result<ExtractReport> extract_files(const SourceOpener& open_source,
                                    const ExtractOptions& options) {
  const bool is_standard_output = options.output_path == "-";
  if (is_standard_output && !options.writes_tar) {
    return make_error(ErrorCode::kInvalidArgument,
                      "only `backup export` writes to standard output");
  }
  if (!is_standard_output &&
      std::filesystem::exists(std::filesystem::symlink_status(options.output_path))) {
    return make_error(ErrorCode::kExists, "{} already exists", options.output_path.string());
  }
  TRY_ASSIGN(DumpTree tree, read_dump_tree(open_source, options.volume_path));
  TRY_ASSIGN(const uint64_t top_inode, find_dump_inode(tree, options.volume_path));
  TRY_ASSIGN(const auto source, open_source());
  ArchiveWriter writer;
  TRY(writer.open(options));
  auto damaged_paths = write_tree(writer, tree, top_inode, *source, options);
  if (damaged_paths)
    return ExtractReport{*std::move(damaged_paths), writer.get_metadata_problems()};
  return make_error(ErrorCode::kOutcomeUnknown, "the output {} is incomplete: {}",
                    options.output_path.string(), damaged_paths.error().message);
}

}  // namespace cellfs::maintenance
