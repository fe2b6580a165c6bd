// cellfs quota: the space that a volume uses and may use, and what takes it.
#include <nlohmann/json.hpp>
#include <set>

#include "auth/acl.h"
#include "base/quota.h"
#include "cli/home_volume.h"
#include "cli/tree_walk.h"

namespace cellfs::cli {
namespace {

constexpr size_t kShownDirectoryCount = 10;
constexpr Duration kWalkTimeout = 10s;
constexpr Duration kWarningTimeout = 2s;

struct DirectoryUsage {
  uint64_t byte_count = 0;
  uint64_t file_count = 0;
  bool is_complete = true;  // False if it has a directory that the caller cannot list.
};

// Measures each subdirectory of one directory. "." stands for the files beside them.
class UsageMeter {
 public:
  explicit UsageMeter(bool ranks_by_files) : ranks_by_files_(ranks_by_files) {}

  // Without --timeout, it stops after kWalkTimeout, and reports every size as incomplete.
  Task<Result<Json>> list_largest_directories(FileContext& context, client::InodeAddress top) {
    deadline_ = context.cell.options.timeout ? TimePoint::max() : Clock::now() + kWalkTimeout;
    const Result<> walked =
        co_await walk_tree(context, {top, ""}, std::bind_front(&UsageMeter::add_entry, this));
    if (!walked && walked.error().code != ErrorCode::kCancelled) CO_TRY(walked);
    if (!walked) fmt::print(stderr, "{}\n", walked.error().message);

    std::vector<std::pair<std::string, DirectoryUsage>> sorted(usage_.begin(), usage_.end());
    std::ranges::sort(sorted, std::greater(), [this](const auto& item) {
      return ranks_by_files_ ? item.second.file_count : item.second.byte_count;
    });
    Json rows = Json::array();
    for (const auto& [name, usage] : sorted) {
      // What a private directory hides may be the largest of all.
      if (rows.size() >= kShownDirectoryCount && usage.is_complete) continue;
      rows.push_back({{"directory", name},
                      {"used_bytes", usage.byte_count},
                      {"file_count", usage.file_count},
                      {"is_complete", usage.is_complete && walked.has_value()}});
    }
    co_return rows;
  }

 private:
  Task<Result<bool>> add_entry(const Path& path, const pb::DirectoryEntry& entry) {
    if (Clock::now() > deadline_) {
      co_return make_error(
          ErrorCode::kCancelled,
          "stopped counting after {} s; pass a longer --timeout to count everything",
          kWalkTimeout / 1s);
    }
    const pb::Attributes& attributes = entry.status().attributes();
    const bool is_directory = entry.type() == pb::FILE_TYPE_DIRECTORY;
    if (!is_directory && attributes.link_count() > 1 &&
        !linked_inodes_.insert(entry.inode()).second)
      co_return false;
    DirectoryUsage& usage =
        usage_[is_directory || path.has_parent_path() ? path.begin()->native() : "."];
    usage.byte_count += attributes.allocated_bytes() + attributes.reserved_bytes();
    ++usage.file_count;
    const bool is_listable = (entry.status().rights() & auth::kLookupRight) != 0;
    if (is_directory && !is_listable) usage.is_complete = false;
    co_return is_listable;
  }

  bool ranks_by_files_;
  TimePoint deadline_;
  std::map<std::string, DirectoryUsage> usage_;
  std::set<uint64_t> linked_inodes_;
};

// Whether the limit on files is nearer than that on bytes.
bool is_limited_by_files(const pb::GetVolumeInfo::Reply& info) {
  const auto get_fraction = [](uint64_t used, uint64_t limit) {
    return limit == 0 ? 0 : static_cast<double>(used) / static_cast<double>(limit);
  };
  const double file_fraction = get_fraction(info.file_count(), get_file_quota(info.settings()));
  return file_fraction >
         std::max(0.5, get_fraction(info.used_bytes(), info.settings().quota_bytes()));
}

class ShowQuota : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("PATH", path_,
                           "A path inside a mount, VOLUME:/PATH or a volume's name (default: .)");
    arguments.add_flag("--summary", is_summary_, "Do not measure the directories in PATH");
    arguments.add_flag("--warn", only_warns_, "Print only a warning, and only if 90% is used");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    if (only_warns_) context.options.deadline = context.cell.get_deadline(kWarningTimeout);
    // A bare word is a volume's name, unless it names a file in a mounted working directory.
    Result<client::Status> status = co_await context.resolve_path(path_);
    if (!status && !path_.starts_with('.') && path_.find_first_of(":/") == std::string::npos) {
      status = co_await context.resolve_path(path_ + ":/");
    }
    CO_TRY(status);
    CO_TRY_ASSIGN(const auto info, co_await context.client.read<pb::GetVolumeInfo>(
                                       status->view, {}, context.options));
    const std::string name =
        context.client.get_locations().find_location(status->view.volume)->name;
    if (only_warns_) {
      if (const auto warning = make_quota_warning(name, info)) fmt::print("{}\n", *warning);
      co_return {};
    }
    const bool prints_json = context.cell.options.prints_json;
    const auto describe_limit = [prints_json](uint64_t limit) {
      return limit > 0 || prints_json ? Json(limit) : Json("unlimited");
    };
    Json result = {{"volume", name},
                   {"used_bytes", info.used_bytes()},
                   {"quota_bytes", describe_limit(info.settings().quota_bytes())},
                   {"file_count", info.file_count()},
                   {"quota_files", describe_limit(get_file_quota(info.settings()))}};
    if (info.is_usage_hidden()) {
      for (const char* key : {"used_bytes", "quota_bytes", "file_count", "quota_files"})
        result[key] = nullptr;
      fmt::print(stderr, "only those who can list the top of {} see its quota and totals\n", name);
    }
    if (!is_summary_ && status->attributes.type() == pb::FILE_TYPE_DIRECTORY) {
      UsageMeter meter(is_limited_by_files(info));
      CO_TRY_ASSIGN(result["largest_directories"],
                    co_await meter.list_largest_directories(context, get_address(*status)));
    }
    print_result(result, prints_json);
    co_return {};
  }

  std::string path_ = ".";
  bool is_summary_ = false;
  bool only_warns_ = false;
};

const Registration<ShowQuota> kShow("quota", "Show a volume's usage, quota and largest directories",
                                    "cellfs quota ~");

}  // namespace
}  // namespace cellfs::cli
