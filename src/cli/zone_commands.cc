// `cellfs zone retire`: continues without a machine room that is gone for good.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/retirement.h"
#include "cli/cell_status.h"
#include "cli/output.h"
#include "cli/volume_calls.h"
#include "proto/location_admin.pb.h"

namespace cellfs::cli {
namespace {

using client::Consistency;

constexpr Duration kDefaultTimeout = 5min;
constexpr Duration kStepTimeout = 30s;
constexpr Duration kPollInterval = 250ms;

class RetireZone : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("ZONE", zone_, "Its machines must be off, and never start again");
    arguments.add_flag("--dry-run", is_dry_run_, "List its nodes and change nothing");
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY(co_await list_nodes(context));
    CO_TRY(co_await check_zone_is_silent(context));
    Result<> result;
    if (!is_dry_run_) {
      CO_TRY(co_await regain_majority(context));
      result = co_await retire_nodes(context);
    }
    Json rows = Json::array();
    for (const pb::ServerEntry& node : lost_nodes_) {
      rows.push_back({{"node", node.name()},
                      {"kind", shorten_enum_name(pb::ServerKind_Name(node.kind()))},
                      {"is_removed", removed_nodes_.contains(node.name())}});
    }
    print_result(rows, context.options.prints_json);
    if (result || !has_effect_) co_return result;
    co_return make_error(ErrorCode::kOutcomeUnknown, "{}; then repeat `cellfs zone retire {}`",
                         result.error().message, zone_);
  }

  static TimePoint get_step_deadline(const Context& context) {
    return std::min(context.get_deadline(kDefaultTimeout), Clock::now() + kStepTimeout);
  }

  Task<Result<>> list_nodes(Context& context) {
    CO_TRY_ASSIGN(const auto listing, co_await context.location.list_servers(
                                          Consistency::kAnyMember, get_step_deadline(context)));
    for (const pb::ServerEntry& node : listing.servers()) {
      if (node.zone() == zone_) {
        lost_nodes_.push_back(node);
      } else if (node.kind() == pb::SERVER_KIND_LOCATION) {
        surviving_members_.push_back({node.name(), node.address()});
      }
    }
    if (!lost_nodes_.empty() && !zone_.empty()) co_return {};
    co_return make_error(ErrorCode::kNotFound, "no server is in zone '{}'", zone_);
  }

  Task<Result<>> check_zone_is_silent(Context& context) const {
    const TimePoint silence_end = Clock::now() + kRetirementSilence;
    do {
      CO_TRY_ASSIGN(auto cell_status,
                    co_await collect_cell_status(context, Clock::now() + kStatusTimeout));
      for (const pb::ServerEntry& node : lost_nodes_) {
        const std::string& state = cell_status.nodes[node.name()].state;
        if (state.empty() || state == "unreachable" || state == "down") continue;
        co_return make_error(ErrorCode::kConflict,
                             "{} in zone '{}' is {}: stop it, or use `cellfs server drain`",
                             node.name(), zone_, state);
      }
      co_await context.loop.sleep_for(kPollInterval);
    } while (Clock::now() < silence_end && !is_dry_run_);
    co_return {};
  }

  Task<Result<>> regain_majority(Context& context) {
    pb::VouchForDisk::Request request;
    for (const pb::ServerEntry& node : lost_nodes_) {
      if (node.kind() == pb::SERVER_KIND_LOCATION) request.add_lost_members(node.name());
    }
    const bool has_lost_majority =
        std::cmp_greater_equal(request.lost_members_size(), surviving_members_.size());
    for (const TimePoint deadline = get_step_deadline(context);;) {
      const auto confirmed =
          co_await context.location.read<pb::ConfirmMajority>({}, Clock::now() + kStatusTimeout);
      if (confirmed) co_return {};
      if (Clock::now() >= deadline) {
        co_return make_error(has_effect_ ? ErrorCode::kOutcomeUnknown : ErrorCode::kNoMajority,
                             "{}: start every location server outside zone '{}'",
                             confirmed.error().message, zone_);
      }
      if (has_lost_majority) CO_TRY(co_await declare_members_lost(context, request));
      co_await context.loop.sleep_for(kPollInterval);
    }
  }

  Task<Result<>> declare_members_lost(Context& context, const pb::VouchForDisk::Request& request) {
    for (const Endpoint& member : surviving_members_) {
      const auto reply =
          co_await context.open_channel(member)->call_until_admitted<pb::VouchForDisk>(
              request, Clock::now() + kStatusTimeout);
      if (reply) continue;
      co_return make_error(reply.error().code,
                           "zone '{}' had the majority, so every other location server must "
                           "agree: {}",
                           zone_, reply.error().message);
    }
    has_effect_ = true;
    co_return {};
  }

  // The database notices a silent server only after seconds, and waits for reports after a vouch.
  template <typename Method>
  Task<Result<>> write_change(Context& context, Method::Request request) {
    const TimePoint silence_end = Clock::now() + kRetirementSilence;
    while (true) {
      const auto reply =
          co_await context.location.write<Method>(request, get_step_deadline(context));
      has_effect_ |= reply.has_value();
      if (reply) co_return {};
      if (reply.error().code != ErrorCode::kConflict || Clock::now() >= silence_end) CO_TRY(reply);
      co_await context.loop.sleep_for(kPollInterval);
    }
  }

  Task<Result<>> retire_nodes(Context& context) {
    // The first listing may have been out of date.
    CO_TRY_ASSIGN(const auto listing, co_await context.location.list_servers(
                                          Consistency::kLinearizable, get_step_deadline(context)));
    for (const pb::ServerEntry& node : listing.servers()) {
      if (node.zone() == zone_) CO_TRY(co_await retire_stores(context, node));
    }
    // A server that is only cut off then stops answering its clients.
    co_await context.loop.sleep_for(kIsolationTimeout);
    CO_TRY(co_await wait_for_takeovers(context));
    Result<> result;
    for (const pb::ServerEntry& node : lost_nodes_) {
      const Result<> removed = co_await remove_node(context, node);
      if (removed) removed_nodes_.insert(node.name());
      if (result) result = removed;
    }
    co_return result;
  }

  Task<Result<>> retire_stores(Context& context, const pb::ServerEntry& node) {
    for (const pb::StoreEntry& store : node.stores()) {
      if (store.is_retired()) continue;
      pb::RetireStore::Request request;
      request.set_server(node.name());
      request.set_store_id(store.store_id());
      request.set_requires_unresponsive(true);
      CO_TRY(co_await write_change<pb::RetireStore>(context, request));
    }
    co_return {};
  }

  // A standby that takes over relies on the entry that names its former primary's retired store.
  Task<Result<>> wait_for_takeovers(Context& context) const {
    for (const TimePoint deadline = get_step_deadline(context);;) {
      uint64_t count = 0;
      for (const pb::ServerEntry& node : lost_nodes_) {
        if (node.kind() != pb::SERVER_KIND_FILE) continue;
        CO_TRY_ASSIGN(const auto entries,
                      co_await context.location.list_volumes(
                          node.name(), Consistency::kLinearizable, get_step_deadline(context)));
        count += std::ranges::count_if(entries, [&](const pb::VolumeEntry& entry) {
          return (entry.server() == node.name() && entry.standby().is_in_sync()) ||
                 entry.job().adopts_copy();
        });
      }
      CO_TRY_ASSIGN(const auto cell_status,
                    co_await collect_cell_status(context, Clock::now() + kStatusTimeout));
      for (const auto& [name, node] : cell_status.nodes)
        count += count_volumes(node.status, "awaiting_failover");
      if (count == 0) co_return {};
      if (Clock::now() >= deadline) {
        co_return make_error(ErrorCode::kTimeout,
                             "{} volumes have not failed over: see `cellfs status`", count);
      }
      co_await context.loop.sleep_for(kPollInterval);
    }
  }

  Task<Result<>> remove_node(Context& context, const pb::ServerEntry& node) {
    pb::RevokeServer::Request revocation;
    revocation.set_server(node.name());
    if (node.kind() == pb::SERVER_KIND_LOCATION) {
      pb::ChangeMember::Request request;
      request.set_name(node.name());
      request.set_records_removal(true);
      CO_TRY(co_await write_change<pb::ChangeMember>(context, request));
      co_return co_await write_change<pb::RevokeServer>(context, revocation);
    }
    CO_TRY(co_await write_change<pb::RevokeServer>(context, revocation));
    pb::UpdateServer::Request request;
    request.set_server(node.name());
    request.set_is_removed(true);
    request.set_drops_lost_copies(true);
    co_return co_await write_change<pb::UpdateServer>(context, request);
  }

  std::string zone_;
  bool is_dry_run_ = false;
  bool has_effect_ = false;
  std::vector<pb::ServerEntry> lost_nodes_;
  std::vector<Endpoint> surviving_members_;
  std::set<std::string> removed_nodes_;
};

const Registration<RetireZone> kRetire("zone retire",
                                       "Continue without a machine room that is gone for good",
                                       "cellfs zone retire north");

}  // namespace
}  // namespace cellfs::cli
