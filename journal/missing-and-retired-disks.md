# Missing and retired disks

## Problem

4ceb03b formatted any empty data directory, so a server that booted without its disk put new volumes on the mount
point, and `status` advised a restore over newer data. It also served at once if no location server answered, so a
retired disk acknowledged writes that then vanished.

## Which empty directory is new

| Option | Result |
|---|---|
| Always require a flag | Breaks the released procedure, which starts new file servers without one |
| A marker outside the disk | The runtime directory is lost in exactly the reboot that matters |
| Ask the location database whether the path was ever registered | Chosen. A new server has nothing to serve before it registers anyway |

If the database was lost while a disk was not mounted, nothing remembered the disk. So the server also records its directories beside its
configuration, under its certificate: a rebuilt cell has new certificates, and its empty disks are formatted as before. The first test of this
found a dead end. The server registered without volumes, the new database created `root.cell`, the returning disk completed that job, and
`restore-cell` refused the cell as not new. The root is now created only on a server that has a store.

## When a starting server may serve

| Option | Result |
|---|---|
| Only after a majority answers | Exact, but a crash during a loss of the majority would take volumes offline |
| After any member answers | A member that was down during the retirement would confirm a retired disk |
| Ask the other file servers | They hold retirements only in memory, and all would have to answer |
| A majority, or a member that has been in one since it started; no question after under 5 s of downtime | Chosen. `partition retire` enforces the 5 s of silence that the manual only asked for |

It remains wrong if the server reaches only a member that has been running but cut off since before the retirement,
or if an operator retires a running, isolated server. Closing that needs a lease from the majority, and with it every
file server would stop when the majority is lost.

The wait has a price. After a power failure that destroys the majority, no member qualifies, and files that 4ceb03b served stay offline.
A restarted minority cannot tell that case from a missed retirement, so `server vouch` leaves the decision to an administrator.
Read-only copies serve during the wait: a release never changes, so a retired copy is no worse than a lagging one.

## A retired server that runs without location servers

A mount with an open descriptor had its writes acknowledged by such a server for the whole 40 s of a test, after the volume was restored
elsewhere: only failures and path lookups refreshed its location entry.

| Option | Result |
|---|---|
| `partition retire` also tells the server | Chosen. Exact whenever the operator reaches it |
| A mutation refreshes an entry that is 10 s old, in the background | Chosen. It shares the timer of path lookups, and nothing waits for it |
| Clients pass on the retirement | Clients are not trusted, so the database would have to sign it |
| After a silence, ask the database before acknowledging | Covers only a link that returns to both, and delays writes in an outage of the database |

That left writes to be lost until 10 s after the restore. A second pass compared these by reasoning, and built the last:

| Option | Result |
|---|---|
| The restore waits for those 10 s | An idle mount refreshes nothing, so its next write is still acknowledged and lost, at any later time |
| A mutation waits for the refresh of an old entry | Most desktops' mutations follow an idle period, so a stalled location server would set their p99 |
| A server stops acknowledging without the database | File calls must work while every location server is down |
| A server that has heard no member for 3 s marks its replies, and only then does the client wait for a lookup | Chosen. A healthy cell pays one atomic load for each mutation. `partition retire` waits those 3 s |

The mark is computed from the time at which the last answered poll was sent, so a server that was frozen sets it from its first reply.
The test's single write after the restore was acknowledged before this change, and fails now. The first version reported `ESTALE`, which means
"not executed"; but a volume that survives the loss of the database keeps the change, so the error is "outcome unknown". Writes can still be lost if the
client reaches no location server either, and for 10 s if the server reaches only a member that is cut off with it.

`server remove` erased the server's entry and so the retirement. The database now keeps those store IDs.
