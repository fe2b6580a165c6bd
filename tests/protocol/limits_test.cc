// Well-formed requests that would cost a server far more than their size suggests.
#include "base/limits.h"
#include "location_client/location_client.h"
#include "proto/identity.pb.h"
#include "protocol/fixture.h"

namespace cellfs {
namespace {

CellConfig load_cell_config() {
  return get_value(load_config(get_cell().get_admin_config_path())).cell;
}

rpc::Credentials make_credentials(std::string token) {
  return {get_value(rpc::load_credentials(load_cell_config(), {})).tls, std::move(token)};
}

template <typename T>
T run_task(Task<T> task) {
  std::unique_ptr<T> result;
  spawn_task(std::move(task), [&](T value) { result = std::make_unique<T>(std::move(value)); });
  wait_until([&] { return result != nullptr; });
  return std::move(*result);
}

void add_unknown_field(google::protobuf::Message& message, size_t size) {
  message.GetReflection()->MutableUnknownFields(&message)->AddLengthDelimited(
      1000, std::string(size, 'x'));
}

TEST(RequestLimitTest, RefusesTooManySubmessages) {
  const auto node = std::ranges::find(get_cell().get_nodes(), "file-0", &NodeConfig::name);
  rpc::Channel channel(get_test_loop(), make_credentials(""), {node->name, node->address},
                       SessionId{});
  pb::PresentReceipts::Request request;
  while (request.receipts_size() < 100'000) request.add_receipts();
  EXPECT_EQ(get_error_code(run_task(
                channel.call_until_admitted<pb::PresentReceipts>(request, Clock::now() + 60s))),
            ErrorCode::kTooLarge);
}

TEST(RequestLimitTest, LocationDatabaseStoresNoUnknownFields) {
  run_cellfs({"user", "create", "revoker"});
  client::LocationClient location(get_test_loop(), make_credentials(issue_token("revoker")),
                                  load_cell_config().location_servers);
  pb::UpdatePrincipal::Request update;
  update.set_name("revoker");
  pb::RevokedToken& token = *update.mutable_revoked_token();
  token.set_token_id(1);
  token.set_expiry_time_ns(INT64_MAX);
  const size_t expected_size = token.ByteSizeLong();
  add_unknown_field(token, 15 * kKiB);
  ASSERT_OK(run_task(location.write<pb::UpdatePrincipal>(update, Clock::now() + 60s)));

  pb::LookupPrincipals::Request lookup;
  lookup.add_names("revoker");
  const auto reply =
      get_value(run_task(location.read<pb::LookupPrincipals>(lookup, Clock::now() + 60s)));
  ASSERT_EQ(reply.principals(0).revoked_tokens_size(), 1);
  pb::RevokedToken stored_token = reply.principals(0).revoked_tokens(0);
  stored_token.clear_revocation_elapsed_s();  // The database sets it.
  EXPECT_EQ(stored_token.ByteSizeLong(), expected_size);
}

// As a log entry, it would fit into no message to a follower.
TEST(RequestLimitTest, LocationLogStoresNoOversizedRequestId) {
  rpc::Channel channel(get_test_loop(), make_credentials(issue_token("outsider")),
                       load_cell_config().location_servers.front(), SessionId{});
  pb::UpdatePrincipal::Request update;
  update.set_name("outsider");
  update.mutable_request_id()->set_client_id(1);
  add_unknown_field(*update.mutable_request_id(), kMaxFrameBytes - 40);
  ASSERT_OK(run_task(channel.call_until_admitted<pb::UpdatePrincipal>(update, Clock::now() + 60s)));
  EXPECT_NO_THROW(run_cellfs({"audit", "list"}));  // Its reply includes the entry.
}

}  // namespace
}  // namespace cellfs
