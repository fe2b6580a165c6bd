# The independent test of the operator features

A tester who wrote none of them read `user sync`, the file audit, the off-site copy, the restricted server token and `group usage`, and forced each suspicion on the real programs.
All findings but the last came from reading, and each has a test that fails without its fix.

## Findings

| | Finding | Fix | Test |
|---|---|---|---|
| Access | A stolen file server could make any other one connect to the thief's host, and so present its token. `StageMove` needs no entry, and its `source.address` replaced the known address | [A caller cannot replace a known host](bugs/source-address-leaks-server-token.md) | `test_source_address_cannot_name_another_host` |
| Wrong answer | After one copy with a clock that was ahead, `offsite fetch` took that copy for the newest | [Attempts are numbered](bugs/offsite-fetch-gives-older-cell.md) | `test_copy_with_a_wrong_clock_does_not_stay_the_newest` |
| Wrong answer | A dump that the repository had lost was left out, and the fetch verified the older one without a problem | The manifest names it | `test_fetch_reports_a_dump_that_was_lost_before_it_was_sent` |
| Wrong answer | A rename after an incomplete sync gave the user an empty home or none | [The rename records where the home is](bugs/sync-gives-empty-home.md) | `test_home_follows_a_rename_after_an_incomplete_one`, `test_name_is_reused_after_an_incomplete_creation` |
| Wrong answer | A renamed user whose adopted volume was not `user.NAME` got an empty home, and the name's next holder none | The mount point moves | `test_adopted_home_with_another_volume_name_follows_its_user` |
| Wrong answer | So did one whose `user.NAME` had another owner | The sync reports it, and leaves the home | `test_home_with_another_owner_is_not_replaced` |
| Small | `audit list --user` showed no file changes of a deleted user | The name denotes its last holder | `test_user_option_finds_a_deleted_user` |
| Small | `audit list --path VOLUME:/PATH` matched nothing | The prefix is accepted | `test_each_change_has_its_user_and_the_path_of_its_time` |

## Tried without a finding

- Ten rounds of name swaps, each with two syncs at once, half of them killed at a random time. One sync can exit with 3, and every home ended with its owner.
- Names that differ only in case, an entry `ADMIN`, and groups called `Administrators` and `SYSTEM`: reported or harmless.
- 25 variants of a configuration with `[ldap]`: 19 gave the same plan, and 6 an error with the line.
- The audit after a volume's rename, and with five spellings of a path. With a server down, `audit list --user` and `group usage` exit with 3.
- A vouch after replacing the signing key, or the authority's key: every lost entry returned. After replacing both, two lost moves did not, although reads were right. The manual warned only of users, and now names volumes too.
- By reading only: a partial LDAP result, the audit's rings and private directories, each step of an interrupted copy or fetch, and what the remote can see.

## What remains

These were open in 0.7.0. All four have since been forced and fixed: see [the server token](server-token.md), [the sync](bugs/delayed-sync-undoes-later-one.md) and [the copies](bugs/offsite-fetch-gives-other-cell.md).

- A file server that has reached no location server since its start knows no hosts, and believes a caller's address. Closing that needs the addresses in its entry cache.
- `DecideMove` checks its caller only while the target has a current entry. Another server that guesses the job's ID can then discard the staged copy, or end inherited leases early. It reads nothing that way.
- Memberships are changed by name. If a second sync swaps two names between the first one's plan and its call, the wrong user is a member until the next sync.
- Two cells that share a remote, a key and a backup host's name mix their copies.
