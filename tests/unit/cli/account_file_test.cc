#include "cli/account_file.h"

#include "base/limits.h"
#include "support/testing.h"

namespace cellfs::cli {
namespace {

TEST(AccountFile, SpreadsheetFormsGiveTheSameAccount) {
  for (const char* text : {
           "user,quota,groups\nana,2G,a; b",
           "User Name;QUOTA;Groups\r\n\r\n;;\r\n ana ;2 GB;\"a;b\"\r\n",
           "sep=;\nNew students, autumn;;\nlogin;quota;group;\nana;2g;a,b;\n",
           "login;quota;groups;notes\nana;2G;a,b;staff,user\n",
           "User,registrar\nDate,2027-01-08\n\nlogin,quota,groups\nana,2G,a;b\n",
           "Full name\tuser\tquota\tgroups\r\"A \"\"B\"\"\nC\"\tana\xc2\xa0\t2048M\ta|b\r",
       }) {
    SCOPED_TRACE(text);
    const AccountFile file = get_value(parse_account_file(text));
    ASSERT_EQ(file.accounts.size(), 1U);
    EXPECT_EQ(file.accounts[0].volume, "user.ana");
    EXPECT_EQ(file.accounts[0].quota_bytes, 2 * kGiB);
    EXPECT_THAT(file.accounts[0].groups, testing::ElementsAre("a", "b"));
  }
}

TEST(AccountFile, SpacesSeparateGroupsOnRequest) {
  const AccountFile file =
      get_value(parse_account_file("login,uidNumber,groups\nana,7001,a b", true));
  EXPECT_EQ(file.accounts.at(0).id, 7001);
  EXPECT_THAT(file.accounts.at(0).groups, testing::ElementsAre("a", "b"));
}

TEST(AccountFile, DirectoryExportsGiveTheSameAccount) {
  for (const char* text : {
           "#TYPE Selected.Microsoft.ActiveDirectory.Management.ADUser\r\n"
           "\"SamAccountName\",\"uid\",\"uidNumber\",\"MemberOf\"\r\n"
           "\"ana\",\"ana\",\"7001\",\"CN=Art Club,CN=Users,DC=edu;CN=law,OU=Groups,DC=edu\"\r\n",
           "dn,uid,uidNumber,memberOf\n"
           "\"uid=ana,dc=edu\",ana,7001,\"cn=Art Club,dc=edu | cn=law,dc=edu\"\n",
           "user,uid,groups,memberOf\nana,7001,Art-Club;law,\"cn=other,dc=edu\"\n",
       }) {
    SCOPED_TRACE(text);
    const AccountFile file = get_value(parse_account_file(text));
    ASSERT_EQ(file.accounts.size(), 1U);
    EXPECT_EQ(file.accounts[0].user, "ana");
    EXPECT_EQ(file.accounts[0].id, 7001);
    EXPECT_THAT(file.accounts[0].groups, testing::ElementsAre("Art-Club", "law"));
  }
}

TEST(AccountFile, ValuesWithoutAHeadingAreReported) {
  EXPECT_THAT(get_value(parse_account_file(",user,,notes\n1,ana,,\n")).ignored_columns,
              testing::ElementsAre("#1", "notes"));
}

TEST(AccountFile, ErrorNamesTheRowAndTheCause) {
  const std::pair<const char*, const char*> cases[] = {
      {"", "no header row"},
      {"ana,2G\n", "no header row"},
      {"user,uid\nana,5001.0\nTotal,5001\n", "row 3: 'Total'"},
      {"user,groups\nana,Political Science\n", "row 2: 'Political Science' could be one group"},
      {"User,registrar\nlogin,name\nana,Ana\n", "rows 1 and 2 could both be the header"},
      {"user,login\n", "row 1: column 'login'"},
      {"user,quota\r\n\r\nana,5000\r\n", "row 3: quota: invalid size '5000'"},
      {"user;quota\nana;1.000 MB\n", "could separate thousands"},
      {"user\nJSmith\njsmith\n",
       "row 3: user jsmith differs only in case from user JSmith in row 2"},
      {"user,groups\nana,Art\nben,art\n", "row 3: group art differs only in case"},
      {"user,groups\nana,art;system:administrators\n", "row 2: a roster cannot change system:adm"},
      {"uid\tmemberOf\nana\tMicrosoft.ActiveDirectory.Management\n", "expected DNs"},
      {"uid\tmemberOf\nana\tcn=a,dc=edu,cn=b,dc=edu\n", "expected DNs"},
      {"uid\tmemberOf\nana\tcn=staff,ou=art\nben\tcn=staff,ou=law\n", "both be the group staff"},
      {"uid,quota\n5001,2G\n", "row 2: invalid user name '5001'"},
      {"user,quota\nana,1,5G\n", "row 2"},
      {"user;groups;\nana;a;b\n", "row 2: 'b' is in column 3"},
      {"user,uid\nana,5001\nben,5001\n", "row 3: uid 5001 is also in row 2"},
      {"user,uid\nana,1.2E+05\n", "row 2: uid '1.2E+05'"},
      {"user,quota\n,2G\n", "row 2: invalid user name"},
      {"user\nana\nben\nana\n", "row 4: user ana is also in row 2"},
      {"user\nana\n\"ben\n", "row 3: misplaced or unclosed"},
  };
  for (const auto& [text, message] : cases) {
    const Result<AccountFile> file = parse_account_file(text);
    ASSERT_FALSE(file) << text;
    EXPECT_THAT(file.error().message, testing::HasSubstr(message));
  }
}

}  // namespace
}  // namespace cellfs::cli
