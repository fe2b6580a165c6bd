// The commands on the location database's members.
#include <nlohmann/json.hpp>

#include "base/repeated_field.h"
#include "cli/output.h"
#include "cli/volume_calls.h"
#include "proto/control.pb.h"
#include "proto/location_admin.pb.h"

namespace cellfs::cli {
namespace {

using client::Consistency;

constexpr Duration kJoinTimeout = 2min;
constexpr Duration kJoinPollInterval = 50ms;

Task<Result<pb::ServerEntry>> find_member(Context& context, const std::string& name) {
  CO_TRY_ASSIGN(const auto reply,
                co_await context.location.list_servers(Consistency::kLinearizable,
                                                       context.get_deadline(kJoinTimeout)));
  const auto* server = find_element(reply.servers(), name, &pb::ServerEntry::name);
  if (!server) co_return make_error(ErrorCode::kNotFound, "{} is not a location member", name);
  if (server->kind() == pb::SERVER_KIND_LOCATION) co_return *server;
  co_return make_error(ErrorCode::kExists, "{} is a file server", name);
}

Task<Result<>> change_member(Context& context, const Endpoint& member) {
  pb::ChangeMember::Request request;
  request.set_name(member.name);
  request.set_address(member.address);
  request.set_records_removal(true);
  CO_TRY(co_await context.location.write<pb::ChangeMember>(request,
                                                           context.get_deadline(kJoinTimeout)));
  co_return {};
}

Task<Result<>> add_member(Context& context, const Endpoint& member) {
  CO_TRY(parse_address(member.address));
  if (const auto existing = co_await find_member(context, member.name);
      !existing && existing.error().code != ErrorCode::kNotFound) {
    CO_TRY(existing);
  }
  CO_TRY(co_await change_member(context, member));
  while (Clock::now() < context.get_deadline(kJoinTimeout)) {
    const Result<pb::ServerEntry> server = co_await find_member(context, member.name);
    if (server && !server->is_joining()) co_return {};
    co_await context.loop.sleep_for(kJoinPollInterval);
  }
  co_return make_error(ErrorCode::kOutcomeUnknown,
                       "{} was added, and will vote once it runs at {} and has caught up",
                       member.name, member.address);
}

void add_endpoint_arguments(Arguments& arguments, Endpoint& member) {
  arguments.add_required("NODE", member.name,
                         "The new member, started with an empty data directory");
  arguments.add_required("ADDRESS", member.address, "Its HOST:PORT");
}

class ListMembers : public CellCommand {
  Task<Result<>> run(Context& context) override {
    pb::ListServers::Request request;
    request.set_requires_linearizable(true);
    CO_TRY_ASSIGN(const auto reply, co_await read_page<pb::ListServers>(context, request));
    Json rows = Json::array();
    for (const pb::ServerEntry& server : reply.servers()) {
      if (server.kind() != pb::SERVER_KIND_LOCATION) continue;
      rows.push_back({{"name", server.name()},
                      {"address", server.address()},
                      {"is_voter", !server.is_joining()},
                      {"is_sync_site", server.name() == reply.sync_site()}});
    }
    print_result(rows, context.options.prints_json);
    co_return {};
  }
};

class AddMember : public CellCommand {
  void add_arguments(Arguments& arguments) override { add_endpoint_arguments(arguments, member_); }
  Task<Result<>> run(Context& context) override { return add_member(context, member_); }

  Endpoint member_;
};

class RemoveMember : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NODE", name_, "The member");
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY(co_await find_member(context, name_));
    co_return co_await change_member(context, {.name = name_});
  }

  std::string name_;
};

class ReplaceMember : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("OLD_NODE", old_name_, "The member to remove once the new one votes");
    add_endpoint_arguments(arguments, member_);
  }

  Task<Result<>> run(Context& context) override {
    if (old_name_ == member_.name) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "to give {} another address, remove it and add it again", old_name_);
    }
    CO_TRY(co_await find_member(context, old_name_));
    CO_TRY(co_await add_member(context, member_));
    const Result<> removed = co_await change_member(context, {.name = old_name_});
    if (removed) co_return {};
    co_return make_error(ErrorCode::kOutcomeUnknown, "added {}, but cannot remove {}: {}",
                         member_.name, old_name_, removed.error().message);
  }

  std::string old_name_;
  Endpoint member_;
};

class VouchForDisk : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NODE", name_, "If its disk is not current, changes can be lost");
  }

  Task<Result<>> run(Context& context) override {
    // A recovering member may answer no lookup, so the configured address comes first.
    Endpoint node{.name = name_};
    if (const auto* member =
            find_element(context.config.cell.location_servers, name_, &Endpoint::name)) {
      node = *member;
    } else if (const auto* configured =
                   find_element(context.config.servers, name_, &ServerAddresses::name)) {
      node.address = configured->address;
    } else {
      CO_TRY_ASSIGN(const pb::ServerEntry server, co_await context.find_server(name_));
      node.address = server.address();
    }
    const auto reply = co_await context.open_channel(node)->call_until_admitted<pb::VouchForDisk>(
        {}, context.get_deadline());
    if (!reply && !co_await forward_vouch(context)) CO_TRY(reply);
    if (co_await are_all_members_empty(context)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "every location member's disk is empty, so no vouch can form a quorum: "
                           "initialize the members and run `cellfs backup restore-cell`");
    }
    co_return {};
  }

  // False if `name_` is no member, or a member does not answer.
  Task<bool> are_all_members_empty(Context& context) const {
    const auto& members = context.config.cell.location_servers;
    if (find_element(members, name_, &Endpoint::name) == nullptr) co_return false;
    const TimePoint deadline = std::min(context.get_deadline(), Clock::now() + kStatusTimeout);
    for (const Endpoint& member : members) {
      const auto* node = find_element(context.config.servers, member.name, &ServerAddresses::name);
      if (node == nullptr) co_return false;
      const Endpoint control{member.name, node->control_address};
      const auto reply =
          co_await context.open_channel(control)->call_until_admitted<pb::GetServerStatus>(
              {}, deadline);
      if (!reply) co_return false;
      const auto* last_index = find_element(
          reply->status().metrics(), std::string("cellfs_location_last_index"), &pb::Metric::name);
      if (last_index == nullptr || last_index->value() > 0) co_return false;
    }
    co_return true;
  }

  // A member with an empty or old disk cannot tell who is an administrator, but another one can.
  Task<bool> forward_vouch(Context& context) const {
    pb::VouchForDisk::Request request;
    request.set_member(name_);
    for (const Endpoint& member : context.config.cell.location_servers) {
      if (member.name != name_ &&
          co_await context.open_channel(member)->call_until_admitted<pb::VouchForDisk>(
              request, std::min(context.get_deadline(), Clock::now() + kForwardingTimeout))) {
        co_return true;
      }
    }
    co_return false;
  }

  static constexpr Duration kForwardingTimeout = 5s;
  static constexpr Duration kStatusTimeout = 2s;
  std::string name_;
};

const Registration<ListMembers> kList("location list", "List the location members",
                                      "cellfs location list");
const Registration<AddMember> kAdd("location add", "Add a location member",
                                   "cellfs location add location-5 db5.example.edu:7110");
const Registration<RemoveMember> kRemove("location remove", "Remove a location member",
                                         "cellfs location remove location-2");
const Registration<ReplaceMember> kReplace(
    "location replace", "Add a location member, then remove another",
    "cellfs location replace location-2 location-5 db5.example.edu:7110");
const Registration<VouchForDisk> kVouchForServer(
    "server vouch", "Let a file server serve whose partitions no location server can confirm",
    "cellfs server vouch file-0");
const Registration<VouchForDisk> kVouch("location vouch",
                                        "Let a member vote whose disk the others cannot confirm",
                                        "cellfs location vouch location-2");

}  // namespace
}  // namespace cellfs::cli
