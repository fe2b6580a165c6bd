# Input that could be misread

## The problem

The independent evaluation by an operator typed 139 forms of rosters, inventories and configuration files. None crashed, but several
were read as something else with exit status 0: `--retain 90` purged a volume after 90 seconds and `--retain 6M` after 6 minutes,
`--repository s3://bucket` made a local directory `s3:`, `1.000 MB` was 1 MiB, `JSmith` and `jsmith` became two users, a roster made an
administrator, and one that was cut to two rows removed 346 memberships.

## Decisions

| Input | Chosen | Rejected |
|---|---|---|
| A number without a unit | Refused everywhere, except 0 and the bare seconds of `--timeout` and `--outage-timeout` | Accepting whole multiples of 1 MiB as bytes, which would have kept scripts working. But OpenAFS counts quotas in KiB, so its `1048576` means 1 GiB. Two of our own tests passed byte counts, and now append `B` |
| `6M`, `6m` | `M` is refused in every duration, and `m` in `--retain`, where the mistake destroys data. `min` is new | Refusing `m` everywhere: the manual has always shown `5m`, and a token that lasts 6 minutes loses nothing |
| `1.000` | Refused if one to three digits that do not begin with 0 precede the point, and exactly three follow | Guessing from the file's separator |
| A URL as a path | Refused if the first component ends with `:`, in the one function for arguments and the one for configuration files. That covers `host:/path` too. An independent test added `user@host:directory` and `s3:host/bucket`, which still made local directories | Matching `://`, which misses `backup1:/srv`. Refusing every `:`, which times of day and group names in file names contain; so a bare `host:directory` is local |
| Names in another case | The sync site checks before it logs the command | A rule of the state machine. It would need a rule version, and members of 0.4 would diverge during an upgrade. The price: two creations that are in flight at once can both pass |
| The index for that | The volumes' hash ignores case, so one table serves both lookups. Users are in a sorted map, which is searched one character at a time in both cases | A second index, for 300,000 names that are almost all lower case. A scan of all users, which any user could trigger by creating groups |
| A truncated roster | Refused if any group loses over a fifth of its users and more than two; `--max-removals N` permits a total | A half, which passes a file cut at 60%. A flag such as `--force`, which a cron job would then always pass |
| Roles from a roster | System groups are refused, and so is a new member of a group inside one | The reproduction showed only the first. Reading `check_membership` showed that `helpdesk` inside `system:operators` grants the same |
| `uid` | The name if no other column gives one, as in LDAP; otherwise the ID, as before | |
| `memberOf` | The first RDN of each DN, with `-` for spaces. Two DNs with one name are refused | Ignoring the column, which would import an export without its groups. PowerShell writes a type's name there unless the list is joined, so a value that is no DN is refused |

A row that is cut in the middle of a group's name cannot be detected, because files without a final newline are common.

## OpenSSL's configuration

With `@SECLEVEL=4` or `fips=yes` in the host's `openssl.cnf`, the command aborted, and with restricted signature algorithms every
handshake failed. Setting the level and the algorithms on each context would have fixed two of the three: under `fips=yes` even SHA-256
is unavailable. The protocol has one cipher suite and its own record layer, so the configuration cannot usefully change anything, and
one call now keeps OpenSSL from reading it.

## Text that is not UTF-8

A Latin-1 name reached protobuf, which logged an error, and the server answered "malformed". The argument parser now refuses such text
and names the argument, unless it is a path inside a volume. Changing the partition's directory to `bytes` was not needed: a
configuration file is TOML, and could not name that directory either.
