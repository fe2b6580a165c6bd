# The compiler cache, and no precompiled headers

A clone at a new path missed every cached object, because the commands have absolute paths. The programs alone cost 2,840 s of CPU time,
and everything 3,950 s. With `CCACHE_BASEDIR` and `CCACHE_NOHASHDIR` in the preset's launcher, a second checkout at another path built
the programs in 13 s instead of 102 s, although it had a changed mount library to compile.

The version was a definition on every command line, so each release recompiled everything. It is now in `base/version.cc`.

Precompiled headers were measured on six files, with the standard library, Boost, fmt and protobuf in the header. Seconds, one run each:

| File | `-O2` | Syntax only | `-O1` | `-O0` | `-O2`, precompiled |
|---|--:|--:|--:|--:|--:|
| `jobs/pull.cc` | 7.7 | 3.6 | 6.6 | 4.5 | 5.9 |
| `calls/access.cc` | 3.1 | 2.1 | 2.7 | 2.3 | 1.6 |
| `mount/locks.cc` | 5.8 | 3.0 | 5.0 | 3.7 | 3.8 |
| `cli/volume_commands.cc` | 6.8 | 3.7 | 6.1 | 4.5 | 5.0 |
| `client/reads.cc` | 6.9 | 3.3 | 6.0 | 4.2 | 4.8 |
| `database/database.cc` | 4.4 | 2.5 | 3.7 | 3.0 | 2.7 |

The guess was a half; the gain is 31%, because half of the time is in the optimizer. A precompiled header holds absolute paths, so it
would be expected to defeat the cache between checkouts, which gains far more. That combination was not tried.
