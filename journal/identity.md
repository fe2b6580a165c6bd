# Groups and revocation without a call to the database

A removed membership must take effect within 10 s, and file calls must work while the location database is
down. The alternatives here were reasoned about, not built.

| Option | Why not |
|---|---|
| Groups in short-lived tokens | 25,000 clients renew every few seconds, and an outage ends all access |
| File servers ask for each user and cache the answer | A user's first call waits for the database |
| **Every server follows the whole directory, and saves it** | Chosen |

Memberships are stored with the member, so adding one user to a group of 30,000 sends one small record. After a
change every connection authenticates again. A cache of verified tokens avoids the signature checks, and
returns the same identity object to users whom the change does not affect.

A valid token of an unknown user is accepted without groups, so a new user does not race the followers. In
return, the record of a deleted user stays for ever.

An invitation carries the token epoch of its node name, and enrolment raises that epoch by compare-and-swap.
One counter thus makes the invitation single-use and revokes the tokens of the machine that it replaces.

## A wrong guess

The saved copy was first written at most twice a second, checked after each long poll. A test that restarted a
file server without the database showed that it could lose its last changes, which may be revocations. It is now
saved at once, and changes that arrive meanwhile share the next write. A change still applies before it is
saved, because a stuck disk must not delay a revocation. So a crash during that one write forgets the change until
the server reaches a member again.

## Measurements

Shared machine, `bench/location_targets.py creation access`.

`user import` created 30,000 accounts with homes, groups and mount points in 3.2 s (one run).

| Attribute reads per second, four directories deep, ten group entries in each ACL | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| An administrator | 238,000 | 279,000 | 247,000 |
| A user in 200 groups | 251,000 | 240,000 | 257,000 |

The means differ by 2%, but runs differ by up to 17%. This shows no large cost; it does not prove the 5% target.
