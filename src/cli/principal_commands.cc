// The commands on users and groups.
#include "cli/bulk_outcome.h"
#include "cli/volume_calls.h"
#include "location_client/identity_calls.h"

namespace cellfs::cli {
namespace {

enum class Kind { kUser, kGroup };

bool has_kind(const pb::Principal& principal, Kind kind) {
  return kind == Kind::kUser ? principal.id() > 0 : principal.id() < 0;
}

Task<Result<pb::Principal>> find_principal(Context& context, const std::string& name, Kind kind) {
  pb::LookupPrincipals::Request request;
  request.add_names(name);
  request.set_requires_linearizable(true);
  CO_TRY_ASSIGN(const auto reply, co_await read_page<pb::LookupPrincipals>(context, request));
  if (has_kind(reply.principals(0), kind)) co_return reply.principals(0);
  co_return make_error(ErrorCode::kNotFound, "no such {}: {}",
                       kind == Kind::kUser ? "user" : "group", name);
}

Task<Result<std::vector<pb::Principal>>> list_principals(Context& context, int32_t group_id) {
  return read_with_fallback([&context, group_id](client::Consistency consistency) {
    return client::list_principals(context.location, group_id, consistency, context.get_deadline());
  });
}

template <Kind kind>
class CreatePrincipals : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", names_, "One or more names");
    arguments.add_optional("--id", id_,
                           "The numeric ID: positive for a user, negative for a group");
    if (kind == Kind::kGroup) arguments.add_optional("--owner", owner_, "Default: the caller");
  }

  Task<Result<>> run(Context& context) override {
    if (!std::in_range<int32_t>(id_) || (id_ != 0 && names_.size() > 1)) {
      co_return make_error(ErrorCode::kInvalidArgument, "--id needs a 32-bit number and one NAME");
    }
    const TimePoint deadline = context.get_deadline();
    pb::NewPrincipal prototype;
    prototype.set_is_group(kind == Kind::kGroup);
    prototype.set_id(static_cast<int32_t>(id_));
    if (!owner_.empty()) {
      CO_TRY_ASSIGN(const auto owner,
                    co_await client::find_principal(context.location, owner_, deadline));
      prototype.set_owner(owner.id());
    }
    std::vector<pb::NewPrincipal> principals;
    for (const std::string& name : names_) principals.emplace_back(prototype).set_name(name);
    CO_TRY_ASSIGN(const auto results, co_await client::create_principals(
                                          context.location, std::move(principals), deadline));
    BulkOutcome outcome;
    for (const pb::PrincipalResult& result : results) {
      result.has_error() ? outcome.add_failure(from_proto(result.error()))
                         : outcome.add_success({{"id", result.principal().id()},
                                                {"name", result.principal().name()}});
    }
    co_return outcome.report(context.options.prints_json);
  }

  std::vector<std::string> names_;
  int64_t id_ = 0;
  std::string owner_;
};

template <Kind kind>
class ListPrincipals : public CellCommand {
  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const auto principals, co_await list_principals(context, 0));
    Json rows = Json::array();
    for (const pb::Principal& principal : principals) {
      if (!has_kind(principal, kind)) continue;
      rows.push_back({{"id", principal.id()}, {"name", principal.name()}});
      if (kind == Kind::kUser) rows.back()["is_disabled"] = principal.is_disabled();
    }
    print_result(rows, context.options.prints_json);
    co_return {};
  }
};

template <Kind kind>
class ShowPrincipal : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", name_, "The name");
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const pb::Principal principal, co_await find_principal(context, name_, kind));
    pb::LookupPrincipals::Request request;
    request.add_ids(principal.owner());
    request.mutable_ids()->MergeFrom(principal.groups());
    CO_TRY_ASSIGN(const auto related, co_await read_page<pb::LookupPrincipals>(context, request));
    Json result = {{"id", principal.id()}, {"name", name_}, {"groups", Json::array()}};
    for (int index = 1; index < related.principals_size(); ++index) {
      const pb::Principal& group = related.principals(index);
      if (!group.is_removed()) result["groups"].push_back(group.name());
    }
    if (kind == Kind::kUser) {
      result["is_disabled"] = principal.is_disabled();
    } else {
      CO_TRY_ASSIGN(const auto members, co_await list_principals(context, principal.id()));
      result["owner"] = client::format_principal(related.principals(0));
      result["members"] = Json::array();
      for (const pb::Principal& member : members) result["members"].push_back(member.name());
    }
    // A caller who may not inspect the principal gets a summary, which lacks these fields.
    if (principal.generation() == 0) {
      result.erase("groups");
      result.erase("is_disabled");
    }
    print_result(result, context.options.prints_json);
    co_return {};
  }

  std::string name_;
};

// A command that sends one UpdatePrincipal.
template <Kind kind>
class UpdateCommand : public CellCommand {
  virtual void add_update_arguments(Arguments& /*arguments*/) {}
  virtual void fill_request(pb::UpdatePrincipal::Request& request) const = 0;

  void add_arguments(Arguments& arguments) final {
    arguments.add_required("NAME", name_, "The name");
    add_update_arguments(arguments);
  }

  Task<Result<>> run(Context& context) final {
    CO_TRY_ASSIGN(const auto principal,
                  co_await client::find_principal(context.location, name_, context.get_deadline()));
    if (!has_kind(principal, kind)) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} is a {}", name_,
                           kind == Kind::kUser ? "group" : "user");
    }
    pb::UpdatePrincipal::Request request;
    request.set_name(name_);
    fill_request(request);
    CO_TRY(co_await context.location.write<pb::UpdatePrincipal>(request, context.get_deadline()));
    co_return {};
  }

  std::string name_;
};

template <bool is_disabled>
class SetDisabled : public UpdateCommand<Kind::kUser> {
  void fill_request(pb::UpdatePrincipal::Request& request) const override {
    request.set_is_disabled(is_disabled);
  }
};

template <Kind kind>
class DeletePrincipal : public UpdateCommand<kind> {
  void fill_request(pb::UpdatePrincipal::Request& request) const override {
    request.set_is_removed(true);
  }
};

class RevokeAllTokens : public UpdateCommand<Kind::kUser> {
  void fill_request(pb::UpdatePrincipal::Request& request) const override {
    request.set_revokes_all_tokens(true);
  }
};

class SetGroupOwner : public UpdateCommand<Kind::kGroup> {
  void add_update_arguments(Arguments& arguments) override {
    arguments.add_required("OWNER", owner_, "A user or a group");
  }
  void fill_request(pb::UpdatePrincipal::Request& request) const override {
    request.set_owner(owner_);
  }

  std::string owner_;
};

template <bool adds>
class ChangeMembers : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("GROUP", group_, "The group");
    arguments.add_required("MEMBER", members_, "Users or groups");
  }

  Task<Result<>> run(Context& context) override {
    pb::ChangeGroupMembers::Request request;
    request.set_group(group_);
    (adds ? request.mutable_added_members() : request.mutable_removed_members())
        ->Add(members_.begin(), members_.end());
    CO_TRY(
        co_await context.location.write<pb::ChangeGroupMembers>(request, context.get_deadline()));
    co_return {};
  }

  std::string group_;
  std::vector<std::string> members_;
};

const Registration<CreatePrincipals<Kind::kUser>> kCreateUser("user create", "Create users",
                                                              "cellfs user create alice");
const Registration<ListPrincipals<Kind::kUser>> kListUsers("user list", "List users",
                                                           "cellfs user list");
const Registration<ShowPrincipal<Kind::kUser>> kShowUser("user show", "Show a user's ID and groups",
                                                         "cellfs user show alice");
const Registration<SetDisabled<true>> kDisable("user disable", "Refuse a user's tokens and logins",
                                               "cellfs user disable alice");
const Registration<SetDisabled<false>> kEnable("user enable", "Undo `user disable`",
                                               "cellfs user enable alice");
const Registration<RevokeAllTokens> kRevoke("user revoke", "Revoke all of a user's tokens",
                                            "cellfs user revoke alice");
const Registration<DeletePrincipal<Kind::kUser>> kDeleteUser("user delete",
                                                             "Delete a user, but not their volumes",
                                                             "cellfs user delete alice");
const Registration<CreatePrincipals<Kind::kGroup>> kCreateGroup(
    "group create", "Create groups", "cellfs group create alice:friends");
const Registration<ListPrincipals<Kind::kGroup>> kListGroups(
    "group list", "List the groups that you own; operators see all", "cellfs group list");
const Registration<ShowPrincipal<Kind::kGroup>> kShowGroup("group show",
                                                           "Show a group's owner and members",
                                                           "cellfs group show alice:friends");
const Registration<ChangeMembers<true>> kAddMembers("group add", "Add members to a group",
                                                    "cellfs group add alice:friends bob");
const Registration<ChangeMembers<false>> kRemoveMembers("group remove",
                                                        "Remove members from a group",
                                                        "cellfs group remove alice:friends bob");
const Registration<SetGroupOwner> kSetOwner("group set-owner", "Give a group to another owner",
                                            "cellfs group set-owner physics physics:staff");
const Registration<DeletePrincipal<Kind::kGroup>> kDeleteGroup("group delete", "Delete a group",
                                                               "cellfs group delete alice:friends");

}  // namespace
}  // namespace cellfs::cli
