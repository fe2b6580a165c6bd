#include "auth/directory_authenticator.h"

#include "auth/acl_entry.h"
#include "support/proto_text.h"
#include "support/testing.h"

namespace cellfs::auth {
namespace {

class DirectoryAuthenticatorTest : public testing::Test {
 protected:
  void apply_changes(const std::string& text) {
    auto changes = parse_text<pb::FollowPrincipals::Reply>(text);
    for (pb::Principal& principal : *changes.mutable_principals())
      principal.set_generation(++generation_);
    authenticator_.apply_changes(changes);
  }

  std::string issue_token(const std::string& claims, Duration lifetime = 1h) const {
    return signer_.issue_token(parse_text<pb::TokenClaims>(claims), lifetime);
  }

  std::optional<ErrorCode> get_refusal(const std::string& token) const {
    return get_error_code(authenticator_.authenticate(token));
  }

  KeyPair key_ = generate_signing_key();
  TokenSigner signer_ = get_value(TokenSigner::create("cell", key_.private_key_pem));
  DirectoryAuthenticator authenticator_{
      get_value(TokenVerifier::create("cell", key_.public_key_pem))};
  std::string token_ = issue_token("user: 7 name: 'alice' token_id: 99");
  uint64_t generation_ = 0;
};

TEST_F(DirectoryAuthenticatorTest, UsersWaitForTheFirstDirectory) {
  EXPECT_EQ(get_refusal(token_), ErrorCode::kUnavailable);
  EXPECT_FALSE(get_refusal(issue_token("user: 1 roles: ROLE_ADMINISTRATOR")));
  apply_changes("is_full: true principals {id: 1 name: 'admin'}");
  EXPECT_FALSE(get_refusal(token_));
}

TEST_F(DirectoryAuthenticatorTest, IdentityObjectChangesOnlyWithTheUsersOwnGroups) {
  apply_changes("principals {id: 7 name: 'alice' groups: -1} principals {id: -1 name: 'inner'}");
  const auto first = get_value(authenticator_.authenticate(token_));
  apply_changes("principals {id: 8 name: 'bob' groups: -1}");
  EXPECT_EQ(get_value(authenticator_.authenticate(token_)), first);

  const uint64_t generation = authenticator_.get_generation();
  apply_changes("principals {id: -2 name: 'banned'} principals {id: -1 name: 'inner' groups: -2}");
  EXPECT_GT(authenticator_.get_generation(), generation);
  const auto acl = parse_text<pb::Acl>(
      "entries {principal: -102 rights: 9} entries {principal: -2 rights: 1 is_negative: true}");
  EXPECT_EQ(evaluate_acl(get_acl_entries(acl), *first), kReadRight | kLookupRight);
  EXPECT_EQ(evaluate_acl(get_acl_entries(acl), *get_value(authenticator_.authenticate(token_))),
            kLookupRight);
}

TEST_F(DirectoryAuthenticatorTest, EveryRevocationAppliesToACachedToken) {
  for (const char* change :
       {"principals {id: 7 is_disabled: true}", "principals {id: 7 is_removed: true}",
        "principals {id: 7 token_epoch: 1}", "principals {id: 7 revoked_tokens {token_id: 99}}"}) {
    apply_changes("is_full: true principals {id: 1 name: 'admin'}");
    ASSERT_FALSE(get_refusal(token_));
    const uint64_t generation = authenticator_.get_generation();
    apply_changes(change);
    EXPECT_GT(authenticator_.get_generation(), generation) << change;
    EXPECT_EQ(get_refusal(token_), ErrorCode::kUnauthenticated) << change;
  }
}

TEST_F(DirectoryAuthenticatorTest, TokenFromAGatewayIsValidOnlyWithoutARole) {
  apply_changes("principals {id: 7 name: 'alice' groups: -1} principals {id: -1 name: 'staff'}");
  const std::string token = issue_token("user: 7 name: 'alice' gateway {user: 8 name: 'gateway'}");
  ASSERT_FALSE(get_refusal(token));
  apply_changes("principals {id: -110 name: 'operators'} principals {id: -1 groups: -110}");
  EXPECT_EQ(get_refusal(token), ErrorCode::kUnauthenticated);
  EXPECT_FALSE(get_refusal(token_));
}

TEST_F(DirectoryAuthenticatorTest, ExpiredAndAlteredTokensAreRefused) {
  apply_changes("principals {id: 7 name: 'alice'}");
  EXPECT_EQ(get_refusal(issue_token("user: 7", -1s)), ErrorCode::kUnauthenticated);
  for (size_t index = 0; index < token_.size(); ++index) {
    std::string altered = token_;
    altered[index] = altered[index] == '0' ? '1' : '0';
    EXPECT_EQ(get_refusal(altered), ErrorCode::kUnauthenticated) << index;
  }
}

}  // namespace
}  // namespace cellfs::auth
