// Writes a cell's keys and configuration files. Blocking.
//
//   secrets/         the certificate authority and the token signing key
//   ca.pem, client.toml         for every client machine; not secret
//   admin.toml, admin.token     a client configuration with the administrator's token
//   prometheus-targets.json     every node's metrics address
//   nodes/NAME/node.toml        with that node's keys beside it
#pragma once

#include "auth/token.h"
#include "supervisor/inventory.h"

namespace cellfs::supervisor {

// Keeps the secrets that `directory` already has. So it can be run again to add nodes, and a cell
// that is rebuilt from saved secrets is trusted by its old clients. admin.toml is written last.
Result<> write_cell_files(const Inventory& inventory, const Path& directory);

Result<auth::TokenSigner> load_token_signer(const Path& directory, const std::string& cell_name);

}  // namespace cellfs::supervisor
