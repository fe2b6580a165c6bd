// `cellfs offsite copy`, `list` and `fetch`. None of them needs a running cell.
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/tool_command.h"
#include "maintenance/offsite/fetch.h"
#include "maintenance/offsite/send.h"
#include "maintenance/verify.h"

namespace cellfs::cli {
namespace {

using namespace maintenance;

class SendCopy : public Command {
  Result<> execute(const GlobalOptions& options) override {
    TRY_ASSIGN(const Config config, load_config(options.config_file));
    TRY_ASSIGN(const NightlyConfig nightly, read_nightly_config(config.root));
    if (!nightly.offsite) {
      return make_error(ErrorCode::kInvalidArgument, "[nightly] in {} has no offsite_remote",
                        options.config_file.string());
    }
    TRY_ASSIGN(const OffsiteSendReport report,
               send_offsite_copy(nightly.repository, *nightly.offsite, config.cell,
                                 config.node.name, options.timeout.value_or(1min)));
    print_result({{"copy", report.copy},
                  {"is_full", report.is_full},
                  {"sent_pack_count", report.sent_pack_count},
                  {"sent_bytes", report.sent_bytes}},
                 options.prints_json);
    return {};
  }
};

class RemoteCommand : public Command {
 public:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("--remote", config_.remote, "The value of offsite_remote");
    arguments.add_required("--key-file", config_.key_file, "A copy of offsite_key_file");
    arguments.add_optional("--rclone-config", config_.rclone_config_file,
                           "Defines the remote; default: rclone's own");
    arguments.add_optional("--host", host_, "Only the copies of this backup host");
    arguments.add_optional("--cell", cell_id_, "Only the copies of this cell, from `offsite list`");
  }

  Result<> execute(const GlobalOptions& options) final {
    TRY_ASSIGN(const OffsiteRemote remote, OffsiteRemote::open(config_));
    TRY_ASSIGN(std::vector<OffsiteCopy> copies, list_offsite_copies(remote));
    std::erase_if(copies, [&](const auto& copy) {
      return (!host_.empty() && copy.host != host_) ||
             (!cell_id_.empty() && copy.cell_id != cell_id_);
    });
    if (!copies.empty()) return run(options, remote, copies);
    return make_error(ErrorCode::kNotFound, "{} has no complete copy{}{}", config_.remote,
                      host_.empty() ? "" : " of " + host_,
                      cell_id_.empty() ? "" : " of the cell " + cell_id_);
  }

 private:
  virtual Result<> run(const GlobalOptions& options, const OffsiteRemote& remote,
                       const std::vector<OffsiteCopy>& copies) = 0;

  OffsiteConfig config_;
  std::string host_;
  std::string cell_id_;
};

class ListCopies : public RemoteCommand {
  Result<> run(const GlobalOptions& options, const OffsiteRemote& /*remote*/,
               const std::vector<OffsiteCopy>& copies) override {
    Json rows = Json::array();
    for (const OffsiteCopy& copy : copies) {
      rows.push_back({{"cell", copy.cell_id},
                      {"host", copy.host},
                      {"time", format_wall_time(copy.time_ns)},
                      {"sent_bytes", copy.sent_bytes},
                      {"series_bytes", copy.series_bytes},
                      {"copy", copy.name}});
    }
    print_result(rows, options.prints_json);
    return {};
  }
};

class FetchCopy : public RemoteCommand {
  void add_arguments(Arguments& arguments) override {
    RemoteCommand::add_arguments(arguments);
    arguments.add_required("--repository", directory_, "An empty or missing directory");
    arguments.add_optional("--copy", name_, "From `offsite list`; default: the newest");
    arguments.add_flag("--accept-loss", accepts_loss_,
                       "Leave out packs that cannot be downloaded. Volumes may then be older");
  }

  Result<OffsiteCopy> choose_copy(const std::vector<OffsiteCopy>& copies) const {
    if (name_.empty()) return choose_newest_copy(copies);
    const auto found = std::ranges::find(copies, name_, &OffsiteCopy::name);
    if (found != copies.end()) return *found;
    return make_error(ErrorCode::kNotFound, "no such complete copy: {}", name_);
  }

  Result<> run(const GlobalOptions& options, const OffsiteRemote& remote,
               const std::vector<OffsiteCopy>& copies) override {
    TRY_ASSIGN(const OffsiteCopy copy, choose_copy(copies));
    TRY_ASSIGN(const auto losses, fetch_offsite_copy(remote, copy, directory_, accepts_loss_));
    TRY_ASSIGN(const auto repository, open_repository(options, directory_));
    TRY_ASSIGN(RepositoryReport report, verify_repository(*repository));
    report.problems.insert(report.problems.end(), losses.begin(), losses.end());
    print_result({{"copy", copy.name},
                  {"time", format_wall_time(copy.time_ns)},
                  {"verified_count", report.dump_count},
                  {"verified_bytes", report.byte_count},
                  {"problems", report.problems}},
                 options.prints_json);
    return check_no_problems(report.problems.size(), "problems in the fetched repository");
  }

  Path directory_;
  std::string name_;
  bool accepts_loss_ = false;
};

const Registration<SendCopy> kCopy("offsite copy",
                                   "Send the repository's new dumps to the off-site remote",
                                   "cellfs offsite copy --config node.toml");
const Registration<ListCopies> kList(
    "offsite list", "List the complete off-site copies",
    "cellfs offsite list --remote vault:cellfs --key-file offsite.key");
const Registration<FetchCopy> kFetch(
    "offsite fetch", "Download an off-site copy as a new repository, and verify it",
    "cellfs offsite fetch --remote vault:cellfs --key-file offsite.key --repository /srv/backup");

}  // namespace
}  // namespace cellfs::cli
