#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "proto/identity.pb.h"

namespace cellfs::auth {

// For pb::Principal and pb::TokenKeys.
void clear_mac(auto& record) {
  record.clear_mac();
  record.clear_authenticated_bytes();
}

// Computes and checks the MACs of directory records, so that a server can return a record to the
// location database but cannot forge one. A MAC is valid for one database ID and cell incarnation.
// Thread-safe.
class RecordAuthenticator {
 public:
  // A record gets one MAC for each of `secrets` and needs one valid one, so it outlasts the
  // replacement of the others.
  explicit RecordAuthenticator(const std::vector<std::string>& secrets);

  void add_macs(pb::FollowPrincipals::Reply& reply) const;
  // Removes the records whose MAC is invalid for `database`, and replaces the others by the
  // contents that their MAC covers.
  void remove_invalid_records(const pb::Freshness& database,
                              pb::RecoverPrincipals::Request& request) const;

  // The concatenation of the MACs, in the order of the secrets.
  std::string compute_mac(const pb::Freshness& database, std::string_view type_name,
                          std::string_view bytes) const;
  bool verify_mac(const pb::Freshness& database, std::string_view type_name, std::string_view bytes,
                  std::string_view mac) const;

 private:
  std::vector<std::array<unsigned char, 32>> keys_;
};

}  // namespace cellfs::auth
