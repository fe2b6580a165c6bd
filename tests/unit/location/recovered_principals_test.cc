// The database takes back lost directory records, but only those that a member has issued.
#include "auth/record_authenticator.h"
#include "unit/location/database_fixture.h"

namespace cellfs::location {
namespace {

class RecoveredPrincipalsTest : public DatabaseTest {
 protected:
  RecoveredPrincipalsTest() {
    command_.set_rule_version(kRuleVersion);
    get_value(write<pb::CreatePrincipals>("principals {name: 'ada'}"));
    get_value(write<pb::SkipLostNumbers>(""));
  }

  void return_principal(const std::string& fields) {
    ASSERT_OK(write<pb::RecoverPrincipals>("principals {" + fields + "}", make_server("a1")));
  }

  const pb::Principal& get_user() const { return *database_.directory.find_by_name("ada"); }
};

TEST_F(RecoveredPrincipalsTest, LatestLostStateWinsInAnyOrder) {
  return_principal("id: 1000 name: 'ada' generation: 100 groups: -7");
  return_principal("id: 1000 name: 'ada' generation: 102 groups: -9");
  return_principal("id: 1000 name: 'ada' generation: 101 groups: -8");
  ASSERT_EQ(get_user().groups_size(), 1);
  EXPECT_EQ(get_user().groups(0), -9);
}

TEST_F(RecoveredPrincipalsTest, RecordThatChangedAfterTheVouchGetsOnlyTheRevocations) {
  ASSERT_OK(write<pb::UpdatePrincipal>("name: 'ada' is_disabled: false"));
  const std::string lost =
      "id: 1000 name: 'ada' generation: 100 groups: -7 token_epoch: 2 is_disabled: true "
      "revocation_time_ns: 5 revoked_tokens {token_id: 3}";
  return_principal(lost);
  EXPECT_TRUE(get_user().groups().empty());
  EXPECT_EQ(get_user().token_epoch(), 2U);
  EXPECT_EQ(get_user().revoked_tokens_size(), 1);
  EXPECT_TRUE(get_user().is_disabled());
  ASSERT_OK(write<pb::UpdatePrincipal>("name: 'ada' is_disabled: false"));
  return_principal(lost);
  EXPECT_FALSE(get_user().is_disabled());
}

TEST_F(RecoveredPrincipalsTest, LostUserWhoseNameIsTakenGetsAnother) {
  return_principal("id: 1001 name: 'ada' generation: 100");
  EXPECT_EQ(get_user().id(), 1000);
  EXPECT_EQ(database_.directory.find_by_id(1001)->name(), "recovered.1001");
}

TEST_F(RecoveredPrincipalsTest, RetirementWaitsUntilNoMemberIsRegisteredWithTheKey) {
  const auto register_member = [&](int key_id) {
    ASSERT_OK(write<pb::RegisterServer>(
        fmt::format("server {{name: 'member' kind: SERVER_KIND_LOCATION token_key_id: {}}}",
                    key_id),
        make_server("member")));
  };
  register_member(7);
  ASSERT_OK(write<pb::RecoverPrincipals>("token_keys {retired_key_ids: 7}", make_server("a1")));
  register_member(7);
  EXPECT_TRUE(database_.token_keys.retired_key_ids().empty());
  register_member(8);
  ASSERT_EQ(database_.token_keys.retired_key_ids_size(), 1);
  EXPECT_EQ(database_.token_keys.retired_key_ids(0), 7U);
}

TEST_F(RecoveredPrincipalsTest, VouchSkipsIdsAsAnOutdatedMemberDoes) {
  database_.counters.set_last_volume_id(1);
  const auto skip_ids_with_member = [&](uint32_t rule_version) {
    get_value(
        write<pb::RegisterServer>(fmt::format("server {{name: 'member' kind: SERVER_KIND_LOCATION "
                                              "rule_version: {}}}",
                                              rule_version),
                                  make_server("member")));
    advance_time(1h);
    const uint64_t previous_id = database_.counters.last_volume_id();
    get_value(write<pb::SkipLostNumbers>(""));
    return database_.counters.last_volume_id() - previous_id;
  };
  EXPECT_EQ(skip_ids_with_member(0), 100'000U);
  EXPECT_GT(skip_ids_with_member(kRuleVersion), 1'000'000U);
}

TEST_F(RecoveredPrincipalsTest, ReturnedEpochsRevokeNoTokenOfAVoter) {
  *database_.applied.mutable_configuration() = parse_text<pb::RaftConfiguration>(
      "members {name: 'l0' is_voter: true} members {name: 'l1' is_voter: true} "
      "members {name: 'l2' is_voter: true}");
  pb::Principal server_user =
      *database_.directory.find_by_id(std::to_underlying(auth::kServerUser));
  server_user.set_generation(100);
  server_user.MergeFrom(parse_text<pb::Principal>(
      "server_epochs {server: 'l1' token_epoch: 2} server_epochs {server: 'a1' token_epoch: 3}"));
  return_principal(server_user.ShortDebugString());
  EXPECT_EQ(database_.directory.get_server_epoch("l1"), 0U);
  EXPECT_EQ(database_.directory.get_server_epoch("a1"), 3U);
}

TEST_F(DatabaseTest, ImportSkipsPrincipalIdsAsAnOutdatedMemberDoes) {
  command_.set_rule_version(kRuleVersion);
  ASSERT_OK(write<pb::RegisterServer>(
      "server {name: 'member' kind: SERVER_KIND_LOCATION} last_user_id: 5000000",
      make_server("member")));
  ASSERT_EQ(database_.counters.reported_user_id(), 5'000'000);
  ASSERT_OK(write<pb::ImportDatabase>("part {cell_incarnation: 1}"));
  EXPECT_LT(database_.counters.last_user_id(), 5'000'000);
}

TEST(RecordAuthenticatorTest, AcceptsOnlyUnchangedRecordsOfTheSameDatabase) {
  auto reply = parse_text<pb::FollowPrincipals::Reply>(
      "freshness {database_id: 1} principals {id: 1000} principals {id: 1001} "
      "token_keys {generation: 1}");
  const auth::RecordAuthenticator authenticator({std::string("secret")});
  authenticator.add_macs(reply);
  pb::RecoverPrincipals::Request request;
  *request.mutable_principals() = reply.principals();
  *request.mutable_token_keys() = reply.token_keys();
  request.mutable_principals(0)->add_groups(std::to_underlying(auth::kAdministratorsGroup));
  request.mutable_token_keys()->add_retired_key_ids(1);

  pb::RecoverPrincipals::Request checked = request;
  authenticator.remove_invalid_records(reply.freshness(), checked);
  EXPECT_EQ(checked.ShortDebugString(),
            "principals { id: 1000 } principals { id: 1001 } token_keys { generation: 1 }");
  authenticator.remove_invalid_records(parse_text<pb::Freshness>("database_id: 2"),
                                       checked = request);
  EXPECT_EQ(checked.ByteSizeLong(), 0U);
  auth::RecordAuthenticator({std::string("other")})
      .remove_invalid_records(reply.freshness(), checked = request);
  EXPECT_EQ(checked.ByteSizeLong(), 0U);

  request.mutable_principals(0)->clear_authenticated_bytes();
  request.mutable_principals(1)->mutable_authenticated_bytes()->back() ^= 1;
  request.mutable_token_keys()->clear_authenticated_bytes();
  authenticator.remove_invalid_records(reply.freshness(), request);
  EXPECT_EQ(request.ByteSizeLong(), 0U);
}

TEST(RecordAuthenticatorTest, AcceptsRecordsOfAnotherSerializationAndOfRelease04) {
  auto reply =
      parse_text<pb::FollowPrincipals::Reply>("principals {id: 1000} principals {id: 1001}");
  // A known field that is stored as an unknown one is serialized last, and parsed into its place.
  pb::Principal& reordered = *reply.mutable_principals(0);
  reordered.set_token_epoch(3);
  pb::Principal::GetReflection()
      ->MutableUnknownFields(&reordered)
      ->AddVarint(pb::Principal::kGenerationFieldNumber, 7);
  const auth::RecordAuthenticator authenticator({std::string("secret")});
  authenticator.add_macs(reply);
  reply.mutable_principals(1)->clear_authenticated_bytes();

  pb::RecoverPrincipals::Request request;
  for (const pb::Principal& principal : reply.principals())
    ASSERT_TRUE(request.add_principals()->ParseFromString(principal.SerializeAsString()));
  authenticator.remove_invalid_records(reply.freshness(), request);
  EXPECT_EQ(request.ShortDebugString(),
            "principals { id: 1000 generation: 7 token_epoch: 3 } principals { id: 1001 }");
}

}  // namespace
}  // namespace cellfs::location
