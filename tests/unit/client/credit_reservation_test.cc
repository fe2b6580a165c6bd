#include "support/echo_service.h"
#include "unit/client/scripted_servers.h"

namespace cellfs::client {
namespace {

constexpr int kCallCount = 100;

// The calls are scripted. Only their credit comes from a real server, which is file-0.
class CreditReservationTest : public ScriptedServersTest {
 protected:
  CreditReservationTest() {
    EXPECT_OK(server_.start());
    move_volume("file-0", fmt::format("127.0.0.1:{}", server_.get_port()));
    credentials_ = {get_value(rpc::create_client_tls_context(authority_.certificate_pem)), "7"};
    create_client({.cache_bytes = 0});
    for (int index = 0; index < kCallCount; ++index) {
      writes_.push_back(start_write({Clock::now() + 1h}));
      receive_call<pb::WriteFile>().on_reply(
          std::unexpected(Error{.code = ErrorCode::kBusy,
                                .retry_delay = 1h,
                                .detail = std::string(rpc::Channel::kNoCreditDetail)}));
    }
    EXPECT_TRUE(attempts_.empty());
  }

  void move_volume(const std::string& server, const std::string& address) {
    pb::Redirect redirect;
    redirect.set_server(server);
    redirect.set_address(address);
    locations_->apply_redirect(kReadWrite.volume, redirect);
  }

  void expect_retries_in_order(const std::string& expected_server) {
    wait_until([&] { return !attempts_.empty(); });
    ASSERT_EQ(std::ranges::count(attempts_, expected_server, &Attempt::server), kCallCount);
    for (const auto& write : writes_) {
      receive_call<pb::WriteFile>().send_reply();
      EXPECT_OK(wait_for_result(write));
    }
  }

  const auth::CertifiedKey authority_ = get_value(auth::create_certificate_authority("test"));
  rpc::Server server_{rpc::ServerOptions{
      .listen_address = "127.0.0.1:0",
      .certificate = get_value(auth::issue_server_certificate(authority_, "file-0")),
      .authenticator = std::make_shared<rpc::NumericAuthenticator>()}};
  std::vector<Pending<Result<pb::WriteFile::Reply>>> writes_;
};

TEST_F(CreditReservationTest, CreditEndsTheWaitBeforeTheRetryDelay) {
  expect_retries_in_order("file-0");
}

TEST_F(CreditReservationTest, AllWaitingCallsFollowAMovedVolumeAtTheFirstCredit) {
  move_volume("file-3", "unused");
  expect_retries_in_order("file-3");
}

}  // namespace
}  // namespace cellfs::client
