#include "auth/record_authenticator.h"

#include <fmt/format.h>
#include <sodium.h>

#include "base/result.h"

namespace cellfs::auth {
namespace {

constexpr size_t kMacBytes = 16;

const unsigned char* get_unsigned_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

RecordAuthenticator::RecordAuthenticator(std::string_view secret) {
  CHECK(sodium_init() >= 0);
  const std::string input = fmt::format("cellfs directory records {}", secret);
  crypto_generichash(key_.data(), key_.size(), get_unsigned_bytes(input), input.size(), nullptr, 0);
}

std::string RecordAuthenticator::compute_mac(const pb::Freshness& database,
                                             const google::protobuf::MessageLite& record) const {
  std::string input = fmt::format("{} {} {} ", database.database_id(), database.cell_incarnation(),
                                  record.GetTypeName());
  record.AppendToString(&input);
  std::string mac(kMacBytes, '\0');
  crypto_generichash(reinterpret_cast<unsigned char*>(mac.data()), mac.size(),
                     get_unsigned_bytes(input), input.size(), key_.data(), key_.size());
  return mac;
}

void RecordAuthenticator::add_macs(pb::FollowPrincipals::Reply& reply) const {
  const auto add_mac = [&](auto& record) {
    record.clear_mac();  // An imported record can have one.
    record.set_mac(compute_mac(reply.freshness(), record));
  };
  for (pb::Principal& principal : *reply.mutable_principals()) add_mac(principal);
  if (reply.has_token_keys()) add_mac(*reply.mutable_token_keys());
}

void RecordAuthenticator::remove_invalid_records(const pb::Freshness& database,
                                                 pb::ReturnPrincipals::Request& request) const {
  const auto verify_mac = [&](auto& record) {
    const std::string mac = std::exchange(*record.mutable_mac(), {});
    return mac.size() == kMacBytes &&
           sodium_memcmp(mac.data(), compute_mac(database, record).data(), kMacBytes) == 0;
  };
  for (pb::Principal& principal : std::exchange(*request.mutable_principals(), {})) {
    if (verify_mac(principal)) *request.add_principals() = std::move(principal);
  }
  if (!verify_mac(*request.mutable_token_keys())) request.clear_token_keys();
}

}  // namespace cellfs::auth
