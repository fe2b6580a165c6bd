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

RecordAuthenticator::RecordAuthenticator(const std::vector<std::string>& secrets) {
  CHECK(sodium_init() >= 0);
  for (const std::string& secret : secrets) {
    const std::string input = fmt::format("cellfs directory records {}", secret);
    auto& key = keys_.emplace_back();
    crypto_generichash(key.data(), key.size(), get_unsigned_bytes(input), input.size(), nullptr, 0);
  }
}

std::string RecordAuthenticator::compute_mac(const pb::Freshness& database,
                                             std::string_view type_name,
                                             std::string_view bytes) const {
  const std::string input = fmt::format("{} {} {} {}", database.database_id(),
                                        database.cell_incarnation(), type_name, bytes);
  std::string mac(keys_.size() * kMacBytes, '\0');
  for (size_t index = 0; index < keys_.size(); ++index) {
    crypto_generichash(reinterpret_cast<unsigned char*>(&mac[index * kMacBytes]), kMacBytes,
                       get_unsigned_bytes(input), input.size(), keys_[index].data(),
                       keys_[index].size());
  }
  return mac;
}

bool RecordAuthenticator::verify_mac(const pb::Freshness& database, std::string_view type_name,
                                     std::string_view bytes, std::string_view mac) const {
  const std::string expected = compute_mac(database, type_name, bytes);
  const size_t byte_count = std::min(mac.size(), expected.size());
  for (size_t offset = 0; offset + kMacBytes <= byte_count; offset += kMacBytes) {
    if (sodium_memcmp(&mac[offset], &expected[offset], kMacBytes) == 0) return true;
  }
  return false;
}

void RecordAuthenticator::add_macs(pb::FollowPrincipals::Reply& reply) const {
  const auto add_mac = [&](auto& record) {
    clear_mac(record);  // An imported record can have one.
    // Another build of protobuf may serialize the same record differently.
    record.set_authenticated_bytes(record.SerializeAsString());
    record.set_mac(
        compute_mac(reply.freshness(), record.GetTypeName(), record.authenticated_bytes()));
  };
  for (pb::Principal& principal : *reply.mutable_principals()) add_mac(principal);
  if (reply.has_token_keys()) add_mac(*reply.mutable_token_keys());
}

void RecordAuthenticator::remove_invalid_records(const pb::Freshness& database,
                                                 pb::RecoverPrincipals::Request& request) const {
  const auto verify_record = [&](auto& record) {
    const std::string mac = std::exchange(*record.mutable_mac(), {});
    // A record from a member of 0.4 has only its fields.
    const std::string bytes = record.authenticated_bytes().empty() ? record.SerializeAsString()
                                                                   : record.authenticated_bytes();
    return verify_mac(database, record.GetTypeName(), bytes, mac) && record.ParseFromString(bytes);
  };
  for (pb::Principal& principal : std::exchange(*request.mutable_principals(), {})) {
    if (verify_record(principal)) *request.add_principals() = std::move(principal);
  }
  if (!verify_record(*request.mutable_token_keys())) request.clear_token_keys();
}

}  // namespace cellfs::auth
