// cellfs group usage: the space that each group's volumes, and those of its members, take.
#include <nlohmann/json.hpp>
#include <set>
#include <unordered_map>

#include "cli/file_server_calls.h"
#include "cli/volume_calls.h"
#include "location_client/identity_calls.h"

namespace cellfs::cli {
namespace {

struct Usage {
  uint64_t volume_count = 0;
  uint64_t used_bytes = 0;
  uint64_t quota_bytes = 0;  // Of the volumes that have one.
  uint64_t file_count = 0;
  uint64_t unmeasured_count = 0;  // Volumes that are offline or whose server does not answer.

  void add_usage(const Usage& other) {
    volume_count += other.volume_count;
    used_bytes += other.used_bytes;
    quota_bytes += other.quota_bytes;
    file_count += other.file_count;
    unmeasured_count += other.unmeasured_count;
  }
};

// The location entries say which volumes exist and who owns them, so a move counts nothing twice.
class ShowGroupUsage : public ToolCommand {
 public:
  ShowGroupUsage() : ToolCommand("usage") {}

 private:
  struct Size {
    uint64_t used_bytes = 0;
    uint64_t file_count = 0;
  };

  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("GROUP", group_names_, "Default: every group that has a volume");
  }

  Task<Result<>> run_tool(Context& context, maintenance::Tool& tool) override {
    std::set<int32_t> selected_ids;
    for (const std::string& name : group_names_) {
      CO_TRY_ASSIGN(const pb::Principal group,
                    co_await client::find_principal(context.location, name, tool.get_deadline()));
      if (group.id() > 0)
        co_return make_error(ErrorCode::kInvalidArgument, "{} is a user, not a group", name);
      selected_ids.insert(group.id());
    }
    const Result<> measured = co_await visit_file_servers(
        tool, "", std::bind_front(&ShowGroupUsage::read_sizes, this, std::ref(tool)));
    if (!measured && measured.error().code != ErrorCode::kOutcomeUnknown) co_return measured;
    CO_TRY(co_await sum_by_owner(context, tool));
    std::vector<int32_t> ids(selected_ids.begin(), selected_ids.end());
    for (const auto& [owner, usage] : usage_by_owner_) ids.push_back(owner);
    CO_TRY(co_await load_principals(context, tool, std::move(ids)));

    std::map<int32_t, Usage> usage_by_group;
    for (const int32_t id : selected_ids) usage_by_group[id];
    for (const auto& [owner, usage] : usage_by_owner_) {
      for (const int32_t group : list_groups(owner)) {
        if (selected_ids.empty() || selected_ids.contains(group))
          usage_by_group[group].add_usage(usage);
      }
    }
    print_result(describe_groups(usage_by_group), context.options.prints_json);
    if (measured && unmeasured_count_ > 0) {
      co_return make_error(ErrorCode::kOutcomeUnknown, "the sizes of {} volumes are unknown",
                           unmeasured_count_);
    }
    co_return measured;
  }

  Task<Result<>> read_sizes(maintenance::Tool& tool, std::string server) {
    for (pb::ListLocalVolumes::Request request;;) {
      CO_TRY_ASSIGN(const auto reply,
                    co_await tool.call<pb::ListLocalVolumes>(server, request, 3 * kListingTimeout));
      for (const pb::LocalVolume& volume : reply.volumes()) {
        request.set_after_id(volume.id());
        if (!volume.is_replica() && volume.state() != pb::VOLUME_STATE_OFFLINE &&
            volume.state() != pb::VOLUME_STATE_HANDED_OFF) {
          sizes_[volume.id()] = {volume.used_bytes(), volume.file_count()};
        }
      }
      if (reply.is_complete() || reply.volumes().empty()) co_return {};
    }
  }

  Task<Result<>> sum_by_owner(Context& context, maintenance::Tool& tool) {
    for (pb::ListVolumes::Request request;;) {
      CO_TRY_ASSIGN(const auto page,
                    co_await context.location.read<pb::ListVolumes>(request, tool.get_deadline()));
      for (const pb::VolumeEntry& entry : page.volumes()) {
        const auto size = sizes_.find(entry.id());
        const bool is_measured = size != sizes_.end();
        unmeasured_count_ += is_measured ? 0 : 1;
        usage_by_owner_[entry.settings().owner()].add_usage(
            {.volume_count = 1,
             .used_bytes = is_measured ? size->second.used_bytes : 0,
             .quota_bytes = entry.settings().quota_bytes(),
             .file_count = is_measured ? size->second.file_count : 0,
             .unmeasured_count = is_measured ? 0U : 1U});
      }
      if (page.is_complete()) co_return {};
      request.set_after_id(page.last_scanned_id());
    }
  }

  // Also loads their groups, and the groups of those.
  Task<Result<>> load_principals(Context& context, maintenance::Tool& tool,
                                 std::vector<int32_t> ids) {
    while (!ids.empty()) {
      pb::LookupPrincipals::Request request;
      for (; !ids.empty() && std::cmp_less(request.ids_size(), client::kLocationBatchSize);
           ids.pop_back()) {
        if (principals_.try_emplace(ids.back()).second) request.add_ids(ids.back());
      }
      CO_TRY_ASSIGN(const auto reply, co_await context.location.read<pb::LookupPrincipals>(
                                          request, tool.get_deadline()));
      for (const pb::Principal& principal : reply.principals()) {
        principals_[principal.id()] = principal;
        ids.insert(ids.end(), principal.groups().begin(), principal.groups().end());
      }
    }
    co_return {};
  }

  // Each group once, however many paths lead to it. A group includes itself.
  std::set<int32_t> list_groups(int32_t owner) const {
    std::set<int32_t> groups;
    for (std::vector pending = {owner}; !pending.empty();) {
      const int32_t id = pending.back();
      pending.pop_back();
      if (id < 0 && !groups.insert(id).second) continue;
      const auto& parents = principals_.at(id).groups();
      pending.insert(pending.end(), parents.begin(), parents.end());
    }
    return groups;
  }

  // The largest first.
  Json describe_groups(const std::map<int32_t, Usage>& usage_by_group) const {
    std::vector<std::pair<int32_t, Usage>> sorted(usage_by_group.begin(), usage_by_group.end());
    std::ranges::sort(sorted, std::greater(),
                      [](const auto& item) { return item.second.used_bytes; });
    Json rows = Json::array();
    for (const auto& [id, usage] : sorted) {
      const pb::Principal& group = principals_.at(id);
      rows.push_back(
          {{"group", group.name().empty() ? std::to_string(id) : client::format_principal(group)},
           {"volume_count", usage.volume_count},
           {"used_bytes", usage.used_bytes},
           {"quota_bytes", usage.quota_bytes},
           {"file_count", usage.file_count},
           {"unmeasured_count", usage.unmeasured_count}});
    }
    return rows;
  }

  std::vector<std::string> group_names_;
  std::unordered_map<uint64_t, Size> sizes_;  // By volume ID.
  std::unordered_map<int32_t, Usage> usage_by_owner_;
  std::unordered_map<int32_t, pb::Principal> principals_;
  uint64_t unmeasured_count_ = 0;
};

const Registration<ShowGroupUsage> kShow("group usage",
                                         "Sum the volumes of each group and of its members",
                                         "cellfs group usage physics chemistry");

}  // namespace
}  // namespace cellfs::cli
