#include "supervisor/cell_files.h"

#include <toml++/toml.h>

#include <future>
#include <nlohmann/json.hpp>
#include <sstream>

#include "auth/certificate.h"
#include "base/cell_config.h"

namespace cellfs::supervisor {
namespace {

constexpr Duration kServerTokenLifetime = std::chrono::years(10);
constexpr Duration kAdministratorTokenLifetime = std::chrono::years(1);

constexpr std::pair<const char*, pb::Role> kRolesBySection[] = {
    {"file_server", pb::ROLE_SERVER},
    {"location_server", pb::ROLE_SERVER},
    {"location_server", pb::ROLE_LOCATION},
    {"nightly", pb::ROLE_BACKUP}};

struct Secrets {
  auth::CertifiedKey authority;
  auth::KeyPair token_key;
};

auto list_secret_files(Secrets& secrets) {
  return std::array{std::pair("ca.pem", &secrets.authority.certificate_pem),
                    std::pair("ca.key", &secrets.authority.private_key_pem),
                    std::pair("token-keys.pem", &secrets.token_key.public_key_pem),
                    std::pair("token-signing.key", &secrets.token_key.private_key_pem)};
}

Result<Secrets> load_secrets(const Path& directory) {
  Secrets secrets;
  for (const auto& [name, contents] : list_secret_files(secrets)) {
    TRY_ASSIGN(*contents, read_file(directory / "secrets" / name));
  }
  return secrets;
}

Result<> create_secrets(const Path& directory, const std::string& cell_name) {
  Secrets secrets{.token_key = auth::generate_signing_key()};
  TRY_ASSIGN(secrets.authority, auth::create_certificate_authority(cell_name));
  TRY(make_directories(directory, 0755));
  TRY(make_directories(directory / "secrets"));
  for (const auto& [name, contents] : list_secret_files(secrets)) {
    TRY(write_file_atomically(directory / "secrets" / name, *contents));
  }
  return {};
}

std::string get_address(const InventoryNode& node, int port_offset) {
  return format_address(node.host, node.port + port_offset);
}

std::string format_table(const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::none) << '\n';
  return text.str();
}

toml::table make_address_table(const InventoryNode& node) {
  return toml::table{{"name", node.name},
                     {"address", get_address(node, 0)},
                     {"control_address", get_address(node, 1)},
                     {"supervisor_address", get_address(node, 2)}};
}

toml::table make_client_config(const Inventory& inventory) {
  toml::array members;
  for (const InventoryNode& node : inventory.nodes) {
    if (!node.sections.contains("location_server")) continue;
    members.push_back(toml::table{{"name", node.name}, {"address", get_address(node, 0)}});
  }
  return toml::table{{"cell", toml::table{{"name", inventory.cell_name},
                                          {"certificate_authority_file", "ca.pem"},
                                          {"location_servers", members}}}};
}

std::string format_admin_config(const Inventory& inventory) {
  toml::array servers;
  for (const InventoryNode& node : inventory.nodes) servers.push_back(make_address_table(node));
  toml::table config = make_client_config(inventory);
  config.insert("client", toml::table{{"token_file", "admin.token"}});
  config.insert("servers", servers);
  return format_table(config);
}

// For Prometheus's file-based service discovery.
std::string format_prometheus_targets(const Inventory& inventory) {
  nlohmann::json groups;
  for (const InventoryNode& node : inventory.nodes) {
    groups.push_back({{"targets", {get_address(node, 3)}},
                      {"labels", {{"cell", inventory.cell_name}, {"node", node.name}}}});
  }
  return groups.dump(2) + "\n";
}

// The root volume goes to the first file server.
std::string format_root_server(const Inventory& inventory) {
  for (const InventoryNode& node : inventory.nodes) {
    if (node.sections.contains("file_server")) {
      return format_table(toml::table{{"root_server", node.name}});
    }
  }
  return "";
}

std::string format_node_config(const Inventory& inventory, const InventoryNode& node) {
  toml::table table = make_address_table(node);
  table.insert("metrics_address", get_address(node, 3));
  table.insert("listen_host", node.listen_host);
  table.insert("zone", node.zone);
  table.insert("runtime_directory", node.runtime_directory);
  table.insert("certificate_file", "server.pem");
  table.insert("private_key_file", "server.key");
  table.insert("token_file", "server.token");
  table.insert("token_keys_file", "token-keys.pem");
  toml::table config = make_client_config(inventory);
  config.insert("node", table);

  std::string text = format_table(config);
  for (const auto& [name, contents] : node.sections) {
    text += fmt::format("\n[{}]\n", name);
    if (name == "location_server") text += format_root_server(inventory);
    if (name == "location_server" && inventory.is_protected) text += "protects_new_cell = true\n";
    text += contents + "\n";
  }
  return text;
}

pb::TokenClaims make_claims(PrincipalId user, const std::string& name) {
  pb::TokenClaims claims;
  claims.set_user(std::to_underlying(user));
  claims.set_name(name);
  claims.set_offline_issue_time_ns(get_wall_time_ns());
  return claims;
}

Result<> write_node_files(const Inventory& inventory, const InventoryNode& node,
                          const Secrets& secrets, const auth::TokenSigner& signer,
                          const Path& directory) {
  TRY_ASSIGN(const auto certificate, auth::issue_server_certificate(secrets.authority, node.name));
  pb::TokenClaims claims = make_claims(auth::kServerUser, node.name);
  for (const auto& [section, role] : kRolesBySection) {
    if (node.sections.contains(section)) claims.add_roles(role);
  }
  std::map<std::string, std::string> files = {
      {"ca.pem", secrets.authority.certificate_pem},
      {"token-keys.pem", secrets.token_key.public_key_pem},
      {"server.pem", certificate.certificate_pem},
      {"server.key", certificate.private_key_pem},
      {"server.token", signer.issue_token(claims, kServerTokenLifetime) + "\n"},
      {"node.toml", format_node_config(inventory, node)}};
  if (node.sections.contains("location_server")) {
    files["ca.key"] = secrets.authority.private_key_pem;  // For enrolment.
    files["token-signing.key"] = secrets.token_key.private_key_pem;
  }
  TRY(make_directories(directory));
  for (const auto& [name, contents] : files) TRY(write_file_atomically(directory / name, contents));
  return {};
}

}  // namespace

Result<> write_cell_files(const Inventory& inventory, const Path& directory) {
  std::error_code ignored;
  if (!std::filesystem::exists(directory / "secrets", ignored)) {
    for (const char* name : {"ca.pem", "admin.token", "nodes"}) {
      if (!std::filesystem::exists(directory / name, ignored)) continue;
      return make_error(ErrorCode::kExists,
                        "{} has a cell's {} but not its secrets directory: put that back, or use "
                        "an empty directory for a new cell",
                        directory.string(), name);
    }
    TRY(create_secrets(directory, inventory.cell_name));
  }
  TRY_ASSIGN(const Secrets secrets, load_secrets(directory));
  TRY_ASSIGN(const auth::TokenSigner signer, load_token_signer(directory, inventory.cell_name));

  // In parallel, because each node takes a dozen syncs.
  std::vector<std::future<Result<>>> results;
  results.reserve(inventory.nodes.size());
  for (const InventoryNode& node : inventory.nodes) {
    results.push_back(std::async(std::launch::async, [&] {
      return write_node_files(inventory, node, secrets, signer, directory / "nodes" / node.name);
    }));
  }
  for (auto& result : results) TRY(result.get());

  pb::TokenClaims claims = make_claims(auth::kInitialAdministrator, "admin");
  claims.add_roles(pb::ROLE_ADMINISTRATOR);
  const std::string token = signer.issue_token(claims, kAdministratorTokenLifetime);
  TRY(write_file_atomically(directory / "ca.pem", secrets.authority.certificate_pem, 0644));
  TRY(write_file_atomically(directory / "client.toml", format_table(make_client_config(inventory)),
                            0644));
  TRY(write_file_atomically(directory / "prometheus-targets.json",
                            format_prometheus_targets(inventory), 0644));
  TRY(write_file_atomically(directory / "admin.token", token + "\n"));
  return write_file_atomically(directory / "admin.toml", format_admin_config(inventory), 0644);
}

Result<auth::TokenSigner> load_token_signer(const Path& directory, const std::string& cell_name) {
  TRY_ASSIGN(const Secrets secrets, load_secrets(directory));
  return auth::TokenSigner::create(cell_name, secrets.token_key.private_key_pem);
}

}  // namespace cellfs::supervisor
