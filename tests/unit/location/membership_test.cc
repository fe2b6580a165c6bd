#include "unit/location/database_fixture.h"

namespace cellfs::location {
namespace {

TEST_F(DatabaseTest, RemovedGroupsDoNotCountAgainstTheMembershipLimit) {
  constexpr int kMaxGroupCount = 5000;
  std::string principals = "principals {name: 'alice'} principals {name: 'extra' is_group: true}";
  for (int index = 0; index < kMaxGroupCount; ++index) {
    principals += fmt::format("principals {{name: 'g{}' is_group: true}}", index);
  }
  ASSERT_OK(write<pb::CreatePrincipals>(principals));
  pb::Principal member = *database_.directory.find_by_name("alice");
  for (int index = 0; index < kMaxGroupCount; ++index) {
    member.add_groups(database_.directory.find_by_name(fmt::format("g{}", index))->id());
  }
  database_.directory.put(member);

  const std::string addition = "group: 'extra' added_members: 'alice'";
  EXPECT_EQ(get_error_code(write<pb::ChangeGroupMembers>(addition)), ErrorCode::kTooLarge);
  ASSERT_OK(write<pb::UpdatePrincipal>("name: 'g0' is_removed: true"));
  EXPECT_OK(write<pb::ChangeGroupMembers>(addition));
  EXPECT_EQ(database_.directory.find_by_name("alice")->groups_size(), kMaxGroupCount);
}

}  // namespace
}  // namespace cellfs::location
