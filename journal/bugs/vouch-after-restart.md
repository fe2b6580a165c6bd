# A vouch lost the volume changes of restarted file servers

Found by the independent test of the operator's tools. The second and third causes were found by reading the code for the fix.

**Symptom.** A vouch lost a creation, move or failover, and the file server had restarted since. The volume was offline, or an older copy served.

**Causes and fixes.**

- The entries that a server [returns after a vouch](vouch-leaves-obsolete-entries.md) were only in its memory. It now appends them to the file `location-entries`, with the
  generations at which volumes left it, and continues from that file. A step waits until its entry is stored.
- A primary that was down during its lost failover evicted the promoted standby, and served its older copy, if it started first. An evicted standby likewise took over.
  A copy whose term precedes the vouch now needs the other's lease or position. Healthy pairs start a new term, so that later failovers need neither.
- A job's completion could reach the database before the job's returned entry. It was refused, and never repeated. The server now repeats the step when the entry returns.

**Rejected.** Storing the entry in each copy's state: the source of a move has no copy left, and each change of an entry would be a mirrored commit.

**Cost.** One more sync before a job or a failover, for which they wait at most 0.5 s. After a vouch each standby catches up once. If one server of a pair is lost
together with the majority, the other serves only after `partition retire`. An operator's change of an obsolete entry, made while the volume's server is down, still wins over the lost one.

**Test.** `test_lost_location_changes.py`.
