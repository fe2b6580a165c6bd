# A repair lost the files and names that only an evicted standby had

Found by the independent test of the fixes of servers and tools. It remained from [repair-ignores-evicted-standby.md](repair-ignores-evicted-standby.md).

**Symptom.** If the standby lacked one change or was down, or the caller had only the operator role, `check run` dropped the files whose metadata was lost. They stayed in a removed volume for 7 days.

**Cause.** The only use of a standby was a restore of the whole volume, through the tool. That needs equal versions and the right to read dumps.

**Fix.** Before it rebuilds the structure, the server reads the standby's stream and takes the inodes that it lacks. The repair is refused while the standby does not answer.

Taking every missing inode would show old contents under a current name, without an error. So an inode returns only with a proof that it has not changed:

- The two copies have the same version; or
- the inode has no change key after a snapshot that precedes both copies, and the loss has spared the change keys. The salvage records that.

The base of the catch-up can be 10 minutes older than the eviction, so an eviction now takes a snapshot too. It is the proof if no write was in flight.
A name returns if its inode's version is within the common history, since a rename raises it. The standby's version of any other lost file gets a new inode in `lost+found`, under its name.
A changed directory whose inode is lost becomes private, because its old ACL may grant revoked rights.

A large file takes several commits. The volume records it meanwhile, and the next repair erases it, or its rest would read as a hole.

**Rejected.** Merging after a repair without the standby: users change the tree meanwhile, and the repair discards the change keys' proof.

**Cost.** While its standby is down, a volume with lost metadata stays offline until an operator removes that standby. The repair reads the standby's whole stream. The eviction's snapshot keeps its data
until the catch-up, [unless the partition needs the space](eviction-snapshot-keeps-deleted-data.md). Snapshots keep their gaps. A changed file below a lost directory with a higher inode number is only in the removed volume.

**Test.** `copy_repair_test.cc`; in `test_standby_and_damage.py`: `test_damaged_structure_is_repaired_from_a_standby_that_is_behind`, `test_operator_repairs_damaged_structure_from_an_evicted_standby`,
`test_repair_of_lost_metadata_waits_for_a_standby_that_is_down` and `test_repair_gives_no_name_the_older_contents_of_the_standby`.
`test_standby_from_before_a_repair_becomes_a_removed_volume` now uses a standby that is behind, because one that is down stops the repair.
