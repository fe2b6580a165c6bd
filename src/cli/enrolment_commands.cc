// The commands that give servers their credentials and rotate the cell's keys.
#include <nlohmann/json.hpp>

#include "auth/certificate.h"
#include "auth/token.h"
#include "base/repeated_field.h"
#include "base/server_config.h"
#include "cli/context.h"
#include "cli/output.h"
#include "location_client/identity_calls.h"
#include "location_client/token_renewal.h"

namespace cellfs::cli {
namespace {

// The value of --kind, the section of node.toml, and a role that such a node needs.
constexpr std::tuple<std::string_view, const char*, pb::Role> kRolesByKind[] = {
    {"file", "file_server", pb::ROLE_SERVER},
    {"location", "location_server", pb::ROLE_SERVER},
    {"location", "location_server", pb::ROLE_LOCATION},
    {"backup", "nightly", pb::ROLE_BACKUP}};

std::string format_key_id(uint64_t id) { return fmt::format("{:016x}", id); }

Result<> write_new_file(const Path& path, std::string_view contents, mode_t mode = 0600) {
  if (std::error_code ignored; std::filesystem::exists(path, ignored))
    return make_error(ErrorCode::kExists, "{} exists", path.string());
  return write_file_atomically(path, contents, mode);
}

class InviteServer : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NODE", name_, "The new node's name");
    arguments.add_required("--output", output_path_, "The invitation: valid once, for 24 hours");
    arguments.add_optional("--kind", kinds_, "file (default), location or backup");
  }

  Task<Result<>> run(Context& context) override {
    pb::InviteServer::Request request;
    request.set_server(name_);
    if (kinds_.empty()) kinds_ = {"file"};
    for (const std::string& kind : kinds_) {
      const int previous_count = request.roles_size();
      for (const auto& [name, section, role] : kRolesByKind) {
        if (name == kind) request.add_roles(role);
      }
      if (request.roles_size() > previous_count) continue;
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--kind is '{}': expected file, location or backup", kind);
    }
    CO_TRY_ASSIGN(const auto reply, co_await context.location.write<pb::InviteServer>(
                                        request, context.get_deadline()));
    co_return client::write_token_file(output_path_, reply.invitation());
  }

  std::string name_;
  Path output_path_;
  std::vector<std::string> kinds_;
};

// A token with too few roles would replace one that works.
Result<> check_invited_roles(const Config& config, const pb::TokenClaims& invitation) {
  for (const auto& [kind, section, role] : kRolesByKind) {
    const bool is_invited = find_element(invitation.invited_roles(), role) != nullptr;
    if (config.root.has_key(section) ? is_invited : !is_invited || role != pb::ROLE_LOCATION)
      continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "this node has {} [{}] section, but the invitation was made {} --kind {}",
                      is_invited ? "no" : "a", section, is_invited ? "with" : "without", kind);
  }
  return {};
}

// In the order of write_node_credentials.
Result<std::vector<ReplacementFile>> create_node_files(const Config& config, bool is_invited) {
  const NodeConfig& node = config.node;
  std::vector<Path> paths = {node.token_keys_file, node.token_file, node.private_key_file,
                             node.certificate_file};
  if (is_invited && config.root.has_key("location_server")) {
    TRY_ASSIGN(const auto settings, read_location_server_config(config.root));
    paths.push_back(settings.signing_key_file);
    paths.push_back(auth::get_authority_key_path(settings.signing_key_file));
  }
  std::vector<ReplacementFile> files;
  for (const Path& path : paths) {
    TRY_ASSIGN(ReplacementFile file,
               client::create_credential_file(path, /*inherits_directory_owner=*/true));
    files.push_back(std::move(file));
  }
  return files;
}

Result<> write_node_credentials(const std::vector<ReplacementFile>& files, const auth::KeyPair& key,
                                const pb::EnrolServer::Reply& reply) {
  const std::string contents[] = {reply.token_keys(),        reply.token() + "\n",
                                  key.private_key_pem,       reply.certificate(),
                                  reply.token_signing_key(), reply.authority_key()};
  // A full disk must not leave a new key beside the old certificate.
  for (size_t index = 0; index < files.size(); ++index)
    TRY(files[index].get_file().write(contents[index]));
  for (const ReplacementFile& file : files) TRY(file.commit());
  return {};
}

template <auth::TokenKind kind>
class EnrolServer : public CellCommand {
  bool presents_token() const override { return false; }

  void add_arguments(Arguments& arguments) override {
    if (kind == auth::TokenKind::kAccess) return;
    arguments.add_required("INVITATION", invitation_path_, "The file from `cellfs server invite`");
  }

  Task<Result<>> run(Context& context) override {
    const bool is_invited = kind == auth::TokenKind::kInvitation;
    CO_TRY_ASSIGN(const Config config, load_server_config(context.options.config_file));
    CO_TRY_ASSIGN(const std::string proof,
                  client::read_token_file(is_invited ? invitation_path_ : config.node.token_file));
    CO_TRY_ASSIGN(const pb::TokenClaims claims, auth::decode_token(proof));
    if (claims.name() != config.node.name) {
      co_return make_error(ErrorCode::kInvalidArgument, "the {} is for {}, but this node is {}",
                           is_invited ? "invitation" : "token", claims.name(), config.node.name);
    }
    if (is_invited) CO_TRY(check_invited_roles(config, claims));
    // Before the call, which revokes the node's tokens and uses up the invitation.
    CO_TRY_ASSIGN(const auto files, create_node_files(config, is_invited));
    const auth::KeyPair key = auth::generate_certificate_key();
    pb::EnrolServer::Request request;
    *(is_invited ? request.mutable_invitation() : request.mutable_token()) = proof;
    request.set_public_key(key.public_key_pem);
    CO_TRY_ASSIGN(const auto reply, co_await context.location.write<pb::EnrolServer>(
                                        request, context.get_deadline()));
    const Result<> written = write_node_credentials(files, key, reply);
    if (written || !is_invited) co_return written;
    co_return make_error(ErrorCode::kOutcomeUnknown,
                         "the node's tokens are revoked, and it needs a new invitation: {}",
                         written.error().message);
  }

  Path invitation_path_;
};

class RevokeServer : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NODE", name_, "The node");
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const auto listing,
                  co_await context.location.list_servers(client::Consistency::kLinearizable,
                                                         context.get_deadline()));
    const auto* server = find_element(listing.servers(), name_, &pb::ServerEntry::name);
    if (server && server->kind() == pb::SERVER_KIND_LOCATION) {
      co_return make_error(ErrorCode::kConflict, "first run `cellfs location remove {}`", name_);
    }
    pb::RevokeServer::Request request;
    request.set_server(name_);
    CO_TRY(co_await context.location.write<pb::RevokeServer>(request, context.get_deadline()));
    print_result({{"node", name_}, {"is_registered", server != nullptr}},
                 context.options.prints_json);
    co_return {};
  }

  std::string name_;
};

class AddKey : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("--output", output_path_,
                           "The new private key, for the location servers");
  }

  Task<Result<>> run(Context& context) override {
    const auth::KeyPair key = auth::generate_signing_key();
    CO_TRY(write_new_file(output_path_, key.private_key_pem));
    pb::UpdateTokenKeys::Request request;
    request.set_added_public_key(key.public_key_pem);
    const auto reply =
        co_await context.location.write<pb::UpdateTokenKeys>(request, context.get_deadline());
    if (!reply && reply.error().code != ErrorCode::kOutcomeUnknown) unlink(output_path_.c_str());
    CO_TRY(reply);
    print_result({{"id", format_key_id(*auth::get_public_key_id(key.public_key_pem))}},
                 context.options.prints_json);
    co_return {};
  }

  Path output_path_;
};

class ListKeys : public CellCommand {
  Task<Result<>> run(Context& context) override {
    const TimePoint deadline = context.get_deadline();
    CO_TRY_ASSIGN(const auto listing, co_await context.location.list_servers(
                                          client::Consistency::kLinearizable, deadline));
    CO_TRY_ASSIGN(const auto keys, co_await context.location.read<pb::ListTokenKeys>({}, deadline));
    Json rows = Json::array();
    for (const uint64_t id : keys.key_ids()) {
      Json servers = Json::array();
      for (const pb::ServerEntry& server : listing.servers()) {
        if (server.token_key_id() == id) servers.push_back(server.name());
      }
      rows.push_back({{"id", format_key_id(id)},
                      {"is_signing", id == keys.signing_key_id()},
                      {"servers", servers}});
    }
    print_result(rows, context.options.prints_json);
    co_return {};
  }
};

class RetireKey : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("ID", id_, "From `cellfs key list`");
  }

  Task<Result<>> run(Context& context) override {
    const TimePoint deadline = context.get_deadline();
    CO_TRY_ASSIGN(const auto keys, co_await context.location.read<pb::ListTokenKeys>({}, deadline));
    const uint64_t* id = find_element(keys.key_ids(), id_, format_key_id);
    if (!id) co_return make_error(ErrorCode::kNotFound, "the cell has no key {}", id_);
    CO_TRY_ASSIGN(const auto listing, co_await context.location.list_servers(
                                          client::Consistency::kLinearizable, deadline));
    for (const pb::ServerEntry& server : listing.servers()) {
      if (server.kind() != pb::SERVER_KIND_LOCATION) continue;
      const auto channel = context.open_channel({server.name(), server.address()});
      const auto member_keys =
          co_await channel->call_until_admitted<pb::ListTokenKeys>({}, deadline);
      if (!member_keys) {
        co_return add_context(member_keys.error(),
                              "cannot learn the signing key of " + server.name());
      }
      if (*id == member_keys->signing_key_id()) {
        co_return make_error(ErrorCode::kConflict, "location server {} still signs with key {}",
                             server.name(), id_);
      }
    }
    pb::UpdateTokenKeys::Request request;
    request.set_retired_key_id(*id);
    CO_TRY(co_await context.location.write<pb::UpdateTokenKeys>(request, deadline));
    co_return {};
  }

  std::string id_;
};

class CreateAuthority : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("--output", output_directory_, "The directory for ca.pem and ca.key");
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const auto authority,
                  auth::create_certificate_authority(context.config.cell.name));
    CO_TRY(make_directories(output_directory_));
    CO_TRY(write_new_file(output_directory_ / "ca.key", authority.private_key_pem));
    co_return write_new_file(output_directory_ / "ca.pem", authority.certificate_pem, 0644);
  }

  Path output_directory_;
};

const Registration<InviteServer> kInvite(
    "server invite", "Create a one-time invitation for a new node",
    "cellfs server invite file-60 --output file-60.invitation");
const Registration<EnrolServer<auth::TokenKind::kInvitation>> kEnrol(
    "server enrol", "On a new node: exchange an invitation for credentials",
    "cellfs server enrol file-60.invitation --config node.toml");
const Registration<EnrolServer<auth::TokenKind::kAccess>> kRenew(
    "server renew", "On a node: fetch a new certificate and token for its next start",
    "cellfs server renew --config node.toml");
const Registration<RevokeServer> kRevoke("server revoke", "Revoke a node's tokens and invitations",
                                         "cellfs server revoke file-7");
const Registration<AddKey> kAddKey("key add", "Create a token signing key that every server trusts",
                                   "cellfs key add --output token-signing.key");
const Registration<ListKeys> kListKeys("key list",
                                       "List the token keys and the servers that depend on them",
                                       "cellfs key list");
const Registration<RetireKey> kRetireKey("key retire",
                                         "Invalidate every token that a key has signed",
                                         "cellfs key retire 3f9c0a71d2e45b68");
const Registration<CreateAuthority> kAuthority(
    "key create-authority", "Create the next certificate authority",
    "cellfs key create-authority --output next-authority");

}  // namespace
}  // namespace cellfs::cli
