#include "auth/acl_operations.h"

#include <gtest/gtest.h>

#include <random>

namespace cellfs::auth {
namespace {

constexpr PrincipalId kAda{1000};
constexpr PrincipalId kBen{1001};
constexpr PrincipalId kTeam{-1000};

// Two users, in and outside a group, and an anonymous client.
std::vector<Identity> list_identities() {
  std::vector<Identity> identities(1);
  for (const PrincipalId user : {kAda, kBen}) {
    identities.push_back({.user = user, .groups = {kAuthenticatedUsersGroup, kAnyUserGroup}});
    identities.push_back(
        {.user = user, .groups = {kTeam, kAuthenticatedUsersGroup, kAnyUserGroup}});
  }
  return identities;
}

pb::Acl generate_acl(std::mt19937& generator) {
  constexpr Rights kChoices[] = {kTraverseRight, kLookupRight, kReadRight,
                                 kReadRight | kLookupRight, kAllRights};
  AclEntries entries;
  for (const PrincipalId principal : {kAda, kBen, kTeam, kAuthenticatedUsersGroup, kAnyUserGroup}) {
    for (const bool is_negative : {false, true}) {
      if (generator() % (is_negative ? 8 : 2) == 0)
        entries.push_back({principal, kChoices[generator() % std::size(kChoices)], is_negative});
    }
  }
  return make_acl(entries);
}

Rights get_rights(const pb::Acl& acl, const Identity& identity) {
  return add_implied_rights(evaluate_acl(get_acl_entries(acl), identity));
}

TEST(AclOperationsTest, ResultsHoldForEveryMembership) {
  std::mt19937 generator(1);
  int subset_count = 0;
  int kept_count = 0;
  for (int round = 0; round < 20'000; ++round) {
    const pb::Acl first = generate_acl(generator);
    const pb::Acl second = generate_acl(generator);
    const bool is_subset = is_acl_subset(first, second, kEveryRight);
    subset_count += is_subset;
    for (const Identity& identity : list_identities()) {
      const Rights rights = get_rights(first, identity);
      const Rights common_rights = rights & get_rights(second, identity);
      const Rights kept_rights = get_rights(intersect_acls(first, second), identity);
      kept_count += kept_rights != 0;
      ASSERT_EQ(kept_rights & ~common_rights, 0);
      if (is_subset) ASSERT_EQ(kept_rights, rights);
      ASSERT_EQ(get_rights(apply_revocations(first, first, second), identity) & ~common_rights, 0);
      ASSERT_EQ(get_rights(apply_revocations(first, second, second), identity), rights);
      ASSERT_NE(get_rights(inherit_acl(first), identity) & kLookupOrTraverse, kTraverseRight);
    }
  }
  EXPECT_GT(subset_count, 100);
  EXPECT_GT(kept_count, 100);
}

}  // namespace
}  // namespace cellfs::auth
