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

constexpr std::pair<std::string_view, pb::Role> kRolesByKind[] = {{"file", pb::ROLE_SERVER},
                                                                  {"location", pb::ROLE_SERVER},
                                                                  {"location", pb::ROLE_LOCATION},
                                                                  {"backup", pb::ROLE_BACKUP}};

std::string format_key_id(uint64_t id) { return fmt::format("{:016x}", id); }

Result<> write_new_file(const Path& path, std::string_view contents, mode_t mode = 0600) {
  if (std::filesystem::exists(path))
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
      for (const auto& [name, role] : kRolesByKind) {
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

Result<> write_node_credentials(const Config& config, const auth::KeyPair& key,
                                const pb::EnrolServer::Reply& reply) {
  const NodeConfig& node = config.node;
  std::vector<std::pair<Path, std::string>> files = {{node.token_keys_file, reply.token_keys()},
                                                     {node.token_file, reply.token() + "\n"},
                                                     {node.private_key_file, key.private_key_pem},
                                                     {node.certificate_file, reply.certificate()}};
  if (!reply.token_signing_key().empty() && config.root.has_key("location_server")) {
    TRY_ASSIGN(const auto settings, read_location_server_config(config.root));
    const Path& path = settings.signing_key_file;
    files.emplace_back(path, reply.token_signing_key());
    files.emplace_back(auth::get_authority_key_path(path), reply.authority_key());
  }
  for (const auto& [path, contents] : files) TRY(write_file_atomically(path, contents));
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
    const auth::KeyPair key = auth::generate_certificate_key();
    pb::EnrolServer::Request request;
    *(is_invited ? request.mutable_invitation() : request.mutable_token()) = proof;
    request.set_public_key(key.public_key_pem);
    CO_TRY_ASSIGN(const auto reply, co_await context.location.write<pb::EnrolServer>(
                                        request, context.get_deadline()));
    co_return write_node_credentials(config, key, reply);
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
    if (!reply) std::filesystem::remove(output_path_);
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
    if (*id == keys.signing_key_id()) {
      co_return make_error(ErrorCode::kConflict, "a location server still signs with key {}", id_);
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
