#include "location_client/location_client.h"

#include <list>
#include <mutex>

#include "support/echo_service.h"
#include "support/testing.h"

namespace cellfs::client {
namespace {

// Three members that answer successive writes with the codes in write_errors_, then with success.
// A member that is asked for a volume with its own name reports that it has lost the sync site.
class LocationClientTest : public testing::Test {
 protected:
  LocationClientTest() {
    const auto authority = get_value(auth::create_certificate_authority("test"));
    const auto authenticator = std::make_shared<rpc::NumericAuthenticator>();
    authenticator->extra_role_mask = 1U << pb::ROLE_OPERATOR;
    std::vector<Endpoint> endpoints;
    for (const std::string name : {"a", "b", "c"}) {
      rpc::Server& server = servers_.emplace_back(rpc::ServerOptions{
          .listen_address = "127.0.0.1:0",
          .certificate = get_value(auth::issue_server_certificate(authority, name)),
          .authenticator = authenticator});
      server.add_handler<pb::ConfirmMajority>(
          [this, name](rpc::Call call, const auto&) { confirm_majority(name, std::move(call)); });
      server.add_handler<pb::AllocateIds>(
          [this](rpc::Call call, const auto& request) { call.send_result(answer_write(request)); });
      server.add_handler<pb::LookupVolume>([this, name](rpc::Call call, const auto& request) {
        const std::scoped_lock lock(mutex_);
        if (silent_members_.contains(name)) return unanswered_calls_.push_back(std::move(call));
        pb::LookupVolume::Reply reply;
        reply.mutable_volume()->set_server(name);
        reply.mutable_freshness()->set_leader_contact_age_ms(request.name() == name ? 60'000 : 0);
        call.send_reply(reply);
      });
      CHECK(server.start());
      endpoints.push_back({name, fmt::format("127.0.0.1:{}", server.get_port())});
    }
    client_.emplace(
        loop_,
        rpc::Credentials{get_value(rpc::create_client_tls_context(authority.certificate_pem)), "1"},
        endpoints);
  }

  void confirm_majority(const std::string& name, rpc::Call call) {
    const std::scoped_lock lock(mutex_);
    if (silent_members_.contains(name)) return unanswered_calls_.push_back(std::move(call));
    if (sequences_.size() < majority_write_count_)
      return call.send_reply(pb::ConfirmMajority::Reply());
    call.send_error({.code = ErrorCode::kNoMajority});
  }

  Result<pb::AllocateIds::Reply> answer_write(const pb::AllocateIds::Request& request) {
    const std::scoped_lock lock(mutex_);
    sequences_.push_back(request.request_id().sequence());
    if (sequences_.size() > write_errors_.size()) return {};
    return std::unexpected(Error{.code = write_errors_[sequences_.size() - 1]});
  }

  Result<pb::AllocateIds::Reply> write() {
    return run_to_completion(loop_, client_->write<pb::AllocateIds>({}, Clock::now() + 60s));
  }

  std::mutex mutex_;
  std::string silent_members_;
  std::vector<ErrorCode> write_errors_;
  size_t majority_write_count_ = SIZE_MAX;  // The majority ends after this many writes.
  std::vector<uint64_t> sequences_;
  std::vector<rpc::Call> unanswered_calls_;
  std::list<rpc::Server> servers_;
  EventLoop loop_;
  std::optional<LocationClient> client_;
};

TEST_F(LocationClientTest, RetriesKeepTheRequestIdAndPassSilentMembers) {
  silent_members_ = "ab";
  write_errors_ = {ErrorCode::kOutcomeUnknown, ErrorCode::kNotLeader, ErrorCode::kBusy};
  ASSERT_OK(write());
  ASSERT_OK(write());
  EXPECT_THAT(std::set(sequences_.begin(), sequences_.end()), testing::ElementsAre(1, 2));
  EXPECT_GE(sequences_.size(), 5U);
}

TEST_F(LocationClientTest, LookupPassesOverAnIsolatedMember) {
  // Only a lookup that waited 200 ms for another member may return the isolated member's reply.
  const TimePoint deadline = Clock::now() + 60s;
  while (true) {
    const TimePoint start_time = Clock::now();
    const std::string preferred = client_->get_members().front().name;
    const auto reply = run_to_completion(
        loop_, client_->lookup_volume(preferred, Consistency::kAnyMember, deadline));
    if (get_value(reply).volume().server() != preferred) return;
    ASSERT_GE(Clock::now() - start_time, 200ms);
  }
}

TEST_F(LocationClientTest, LookupsWithoutAMajorityDoNotEachWaitForSilentMembers) {
  silent_members_ = "ab";
  constexpr size_t kLookupCount = 40;
  for (size_t index = 0; index < kLookupCount; ++index) {
    ASSERT_OK(run_to_completion(
        loop_, client_->lookup_volume("c", Consistency::kAnyMember, Clock::now() + 60s)));
  }
  const std::scoped_lock lock(mutex_);
  EXPECT_LT(unanswered_calls_.size(), kLookupCount / 2);
}

TEST_F(LocationClientTest, RefusalNamesTheMembersThatAnswer) {
  silent_members_ = "b";
  majority_write_count_ = 0;
  const auto reply = write();
  ASSERT_EQ(get_error_code(reply), ErrorCode::kNoMajority);
  EXPECT_THAT(reply.error().message, testing::HasSubstr("2 of 3 members answer (a, c)"));
  EXPECT_TRUE(sequences_.empty());
}

TEST_F(LocationClientTest, RefusalAfterAnUnansweredAttemptIsAnUnknownOutcome) {
  write_errors_ = {ErrorCode::kOutcomeUnknown, ErrorCode::kNotLeader};
  majority_write_count_ = 2;
  EXPECT_EQ(get_error_code(write()), ErrorCode::kOutcomeUnknown);
}

TEST_F(LocationClientTest, RecordedErrorAfterAnUnansweredAttemptIsFinal) {
  write_errors_ = {ErrorCode::kOutcomeUnknown, ErrorCode::kExists};
  EXPECT_EQ(get_error_code(write()), ErrorCode::kExists);
}

}  // namespace
}  // namespace cellfs::client
