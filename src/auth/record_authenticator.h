#pragma once

#include <array>
#include <string>
#include <string_view>

#include "proto/identity.pb.h"

namespace cellfs::auth {

// Computes and checks the MACs of directory records, so that a server can return a record to the
// location database but cannot forge one. A MAC is valid for one database ID and cell incarnation.
// Thread-safe.
class RecordAuthenticator {
 public:
  explicit RecordAuthenticator(std::string_view secret);

  void add_macs(pb::FollowPrincipals::Reply& reply) const;
  // Removes the records whose MAC is invalid for `database`, and the MACs of the others.
  void remove_invalid_records(const pb::Freshness& database,
                              pb::ReturnPrincipals::Request& request) const;

 private:
  std::string compute_mac(const pb::Freshness& database,
                          const google::protobuf::MessageLite& record) const;

  std::array<unsigned char, 32> key_{};
};

}  // namespace cellfs::auth
