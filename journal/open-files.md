# Open files without callbacks

**Problem.** Opening a cached file must stay free of calls, so the server guessed from its callback table who might have a removed file open.
Each way to lose or be refused a callback needed its own correction, and `tracks_names` had come to mean "is a mount". The remover's own opens were
sampled before the call was sent: 22 of 564 reads that raced with a rename on one healthy mount got `ESTALE`. An idle mount that had merely listed
a file kept its quota for up to 20 s, because nobody asked it.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Report each open, without waiting | A call for each open, and the report can still lose the race |
| Remember which session has seen which file | A second table as large as the callback table, with the same eviction problem |
| Send each removal to all the volume's sessions as an invalidation | Removals times sessions messages, and an unconfirmed one stops lease renewal |
| Make a mount's opens wait for its own removals | The kernel repeats an open only once after `ESTALE`, so a second race reaches the program |
| Keep every removed file while a mount uses the volume, and ask in batches | Chosen |

`OpenFileTable` keeps a queue of removals for each volume and one answered position for each session, so a removal adds one entry however many
mounts there are. Each is asked at most once a second, also with a lapsed lease, and nobody waits for it. The remover is asked like any other session,
half a second after the acknowledgement, which covers an open that had already resolved its path. `keeps_orphan` left the protocol.

**Quota.** [An earlier decision](holds.md) rejected crediting undecided orphans, because a user with two mounts could then hold any amount of data.
The credit is now capped at the quota, and beyond the cap a write gets a busy reply instead of `EDQUOT`. Busy replies alone were considered, but would stall a
full volume for 20 s after each restart.

**Absent holders.** A hold used to end after 20 s, so a job lost its unlinked temporary file to a partition or an expired token. Such an orphan now stays until
the session ends, after a day. It is credited like an undecided one, so a crashed machine does not cost its user quota, and it is given up when the cap is reached.

**Grants.** `should_grant_callback` now holds the whole policy, and a heavy user's mounts are no longer exempt for what they change
([overload-shared-files.md](overload-shared-files.md)). The first version also refused them `requires_callback`, on the guess that a mount could purge
its pages after such a reply. That is wrong: mappings and `sendfile` read pages without a request, so a stale page would be readable until the purge.
Direct I/O would avoid the pages, but makes shared mappings fail. So a writer still waits for the heavy user's mounts that have read the file since its last change.

**Cost.** A removal through a mount is two changes, the second in background batches of 64. A snapshot that is taken within a second or two of a removal
holds the file's data without a name.

Fifteen alternating runs through a mount, on a machine with three times as many runnable threads as cores, so only large differences would show.
The new build has other changes of this release too. The server received 18,995 calls before and 19,007 after.

| Seconds: median (range) | Before | After |
|---|--:|--:|
| Create 200 files | 0.33 (0.20-0.53) | 0.30 (0.17-0.63) |
| Remove them | 0.23 (0.11-0.39) | 0.23 (0.08-0.42) |
| 40 SQLite commits, each of which removes a journal | 0.50 (0.24-0.81) | 0.57 (0.30-0.82) |

None of 709 reads that raced with a rename got `ESTALE`, and a write that needs a removed file's quota succeeds at the first attempt.

**The grace period stalled a volume that reused its quota.** `CachesAgreeWithTheServer…` went from 8 s to 48 s. The suspect was the client's disk cache, because
of pauses of 25 ms between calls. A trace of the replies showed 2,232 busy ones, in two stalls of 16 and 20 s after the test's restart and move. No orphan was deleted
during the grace period, so the removed files reached the credit's cap. A file created since the period began can be open only in known sessions, so it no longer waits.
That alone did not help (63 s on a busier machine): the orphans from *before* the restart had already filled the cap. They are now credited in full until someone holds them.
Five runs at a load average above 100 then took 16 to 21 s, and once 41 s, which I did not explain. Three traced runs had no stall over 1 s.
