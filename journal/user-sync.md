# Following an LDAP directory

**Problem.** Accounts came only from CSV files. In the operator's evaluation, a token was still renewed after its Kerberos principal had been deleted, and a truncated roster removed 346 memberships.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the entry's ID is kept | In the principal, so backups and recoveries keep it | A file on the syncing host. Its loss would link by name again |
| How it is written | A new batch command, refused before it is logged unless every member knows it | New fields of the old commands, which an old member would ignore silently |
| A user who exists under the entry's name | Linked only with `--adopt` | Automatically: a new student would inherit a guest's account |
| A reused name | The former holder and the home become `NAME.former-ID` | Refusing the newcomer. Kerberos maps names, so the newcomer is then a disabled account until an operator acts |
| A reused `uidNumber` | The next free ID | Refusing the entry, as `user import` does |
| Nested groups | Flattened | Mirrored: the cell refuses cycles, which Active Directory allows |
| A drastic change | Shares of all users and of all memberships | The roster's rule for each group. One finished course would stop the disabling of everyone who leaves |
| The supervisor's credential | An ordinary administrator's token, which is audited by name and can be revoked | A token that it signs with the location server's key. That needs no setup, but cannot be revoked |
| Reading the memberships | One copy of the directory, as servers follow it | The roster's listing, which scans all principals for each group |

Principals change first, and homes afterwards. A rename must not wait for a file server, because until then the name's new holder could log in to the old account.
The principal records the name for which its home was set up, so an unchanged directory costs no call to a file server, and the next run completes an interrupted one.

## What failed

- **libldap has no timeout for a TLS handshake.** We had relied on `LDAP_OPT_NETWORK_TIMEOUT` with `LDAP_OPT_CONNECT_ASYNC`. With Debian 12's build, a test against a silent port hung for its whole 300 s.
  A thread now shuts the socket down.
- **slapd cannot store `member;range=2-*`,** although it accepts `range=0-1`. The test puts a proxy in between that exchanges that character.
- Active Directory returns referrals for every search of a whole domain, and a referral is a partial result. Its domain scope control suppresses them. We send it only to such servers, so that it hides no real referral of another.

## Measurements

`bench/user_sync.py`: 30,000 users, 2,001 groups and 180,000 memberships in slapd, four file servers, one run on a shared machine.

| First sync, with homes | Nothing has changed | 100 users leave | Their names are reused |
|--:|--:|--:|--:|
| 16.8 s | 2.7 s | 3.2 s | 3.5 s |

We also ran it once by hand against Samba 4.17 as a domain controller, with the default filters on the whole domain: a cycle of groups, a computer, and disabled, expired, renamed and recreated users. It has not run against Windows.
Preloading libldap into `cellfs --version` showed no cost above the noise, so it is linked into `cellfs` and not into a program of its own.

**Tests.** `test_user_sync.py`.
