// cellfs quota: the space that a volume uses and may use.
#include <nlohmann/json.hpp>

#include "base/quota.h"
#include "cli/file_context.h"
#include "cli/output.h"

namespace cellfs::cli {
namespace {

class ShowQuota : public FileCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("PATH", path_,
                           "A path inside a mount, VOLUME:/PATH or a volume's name (default: .)");
  }

  Task<Result<>> run_on_files(FileContext& context) override {
    // A bare word is a volume's name, unless it names a file in a mounted working directory.
    Result<client::Status> status = co_await context.resolve_path(path_);
    if (!status && !path_.starts_with('.') && path_.find_first_of(":/") == std::string::npos) {
      status = co_await context.resolve_path(path_ + ":/");
    }
    CO_TRY(status);
    CO_TRY_ASSIGN(const auto info, co_await context.client.read<pb::GetVolumeInfo>(
                                       status->view, {}, context.options));
    const bool prints_json = context.cell.options.prints_json;
    const auto describe_limit = [prints_json](uint64_t limit) {
      return limit > 0 || prints_json ? Json(limit) : Json("unlimited");
    };
    print_result(
        {{"volume", context.client.get_locations().find_location(status->view.volume)->name},
         {"used_bytes", info.used_bytes()},
         {"quota_bytes", describe_limit(info.settings().quota_bytes())},
         {"file_count", info.file_count()},
         {"quota_files", describe_limit(get_file_quota(info.settings()))}},
        prints_json);
    co_return {};
  }

  std::string path_ = ".";
};

const Registration<ShowQuota> kShow("quota", "Show a volume's usage and quota", "cellfs quota ~");

}  // namespace
}  // namespace cellfs::cli
