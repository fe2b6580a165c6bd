// How long the database retains the revocations of single tokens.
#include "unit/location/database_fixture.h"

namespace cellfs::location {
namespace {

class RevokedTokensTest : public DatabaseTest {
 protected:
  RevokedTokensTest() {
    command_.set_rule_version(kRuleVersion);
    get_value(write<pb::CreatePrincipals>("principals {name: 'ada'}"));
  }

  // Stores `count` revocations of tokens with a lifetime of 1 h that starts now.
  void store_revocations(int count) {
    pb::Principal user = *database_.directory.find_by_name("ada");
    for (int index = 0; index < count; ++index) {
      pb::TokenClaims claims;
      claims.set_token_id(user.revoked_tokens_size() + 1);
      claims.set_issue_time_ns(time_.count());
      claims.set_expiry_time_ns((time_ + 1h).count());
      *user.add_revoked_tokens() = auth::make_revoked_token(claims);
    }
    database_.directory.put(std::move(user));
  }

  int count_retained_tokens() {
    get_value(write<pb::UpdatePrincipal>("name: 'ada' is_disabled: true"));
    return database_.directory.find_by_name("ada")->revoked_tokens_size();
  }

  Reply<pb::UpdatePrincipal> revoke_token() {
    return write<pb::UpdatePrincipal>("name: 'ada' revoked_token {token_id: 9999 lifetime_s: 9}");
  }
};

TEST_F(RevokedTokensTest, RevocationEndsOnlyWhenItsLifetimeHasElapsed) {
  store_revocations(100);
  time_ += 2h;
  advance_time(1h);
  EXPECT_EQ(count_retained_tokens(), 100);
  advance_time(2s);
  EXPECT_EQ(count_retained_tokens(), 32);
}

TEST_F(RevokedTokensTest, ReplayUsesTheRulesOfTheLoggedCommand) {
  store_revocations(100);
  time_ += 2h;
  command_.set_rule_version(2);
  EXPECT_EQ(count_retained_tokens(), 32);
  command_.set_rule_version(1);
  EXPECT_EQ(count_retained_tokens(), 0);
}

TEST_F(RevokedTokensTest, LimitRefusesOnlyAFurtherRevocation) {
  store_revocations(1001);
  EXPECT_EQ(get_error_code(revoke_token()), ErrorCode::kTooLarge);
  EXPECT_EQ(count_retained_tokens(), 1001);
  store_revocations(1030);
  time_ += 2h;
  EXPECT_OK(revoke_token());
  EXPECT_EQ(get_error_code(revoke_token()), ErrorCode::kTooLarge);
}

}  // namespace
}  // namespace cellfs::location
