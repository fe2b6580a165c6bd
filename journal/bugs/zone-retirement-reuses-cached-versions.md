# A mount read a lost file's contents after `zone retire`

**Found by** the independent test of protection, by reading.

**Symptom.** A zone with the location majority was cut off, went on serving, and was then destroyed. After `zone retire`, a running mount
returned the contents of a lost file under the name of a new one, for good.

**Cause.** The survivors had missed the end of the term, so their entry still said "in sync". Retiring the other disk replaced the comparison of
the two copies. The surviving copy kept its incarnation, and issued inode numbers and versions that the mount had cached.
`location vouch` followed by `partition retire` took the same path.

**Fix.** If a copy is retired in a term from before the last vouch, the database raises the incarnation: at the standby's promotion, or with
a job that makes the primary adopt it. The database cannot tell which volumes were written, so all such volumes' open files get `ESTALE`.

**Rejected.** Skipping inode numbers and versions would keep open files, but a client ignores attributes with a lower version than it has cached,
and a file that only the lost zone changed would have such a version.

**Test.** `test_zone_retirement.py`.
