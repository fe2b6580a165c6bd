# What a stolen file server's token can read

An operator's trial read every volume with the token from one file server's disk. Removing that from `OpenDump` and the file calls was the obvious part.
Reading each method that the server role may call showed these further ways:

| Way | Closed by |
|---|---|
| A server with a read-only copy dumps the unreleased contents | It may read only snapshots with a release's label |
| `StageRelease` or `FillStandby` for the thief's own volume, with another volume as the source. The callee pulls with its own rights, into a copy that the thief may dump | The source must be the caller's copy of the same volume |
| A forged release or `ShipCommits` opens an ACL in a copy | Only a server that may hold the contents can stage, and only an attachment's primary can ship |
| The token is in `system:authuser`, and owns imported files without an owner | It has no rights in file calls |
| `RegisterServer` claims a position that the database has lost, which starts a recovery. A "returned" entry then names the thief as a standby of any volume | Entries in file servers' caches carry a MAC |
| `RegisterServer` gives the thief's address, `server renew` a certificate. Backup hosts and administrators then connect and present their tokens | Another host needs a token from a later enrolment |
| `StageMove` or `StageRelease` gives the thief's address as the source's. The callee pulls from there, and presents its token. [The independent test](independent-test-of-operator-features.md) found this one | A caller cannot replace a host that the database has named |

The planner already used reports only from a volume's own servers, and no file server has a signing key.

## Who decides

| Option | Why not |
|---|---|
| Ask the location database for each transfer | Transfers would stop with it, and a claim holder would wait for it |
| A grant that the database signs | Servers of 0.6 would send none, so a mixed cell could not enforce or would stop |
| **The callee's own last entry, which survives a restart** | Chosen. No message changes, so each upgraded server protects its copies at once |

The callee's entry can lag. A sender then gets `kBusy`, and a reader waits for up to 5 s before it tries another holder.

## A wrong guess

The first version required an entry for `StageMove` too. An existing test showed a move that must hand off although its target was paused
until every location server was down, and so never got the entry. Now any server may stage a volume that is unknown to the callee. The copy records that
server, and no other's move builds on it or takes it for its own.

## Who may decide a move

`DecideMove` checked its caller only while the target had a hidden copy and a current entry. Requiring the entry always would stop a handoff after a restart in an outage,
and refuse the source once the job has ended. So the copy records the server that staged it. That server passes if there is no entry, or the copy is published; otherwise the entry decides.

## What remains

- Tokens are bearer tokens, so a running, compromised file server receives those of its callers. Closing that needs a proof of possession in every
  client, and a way to refuse old ones.
- Until it is revoked, the thief is that server: it can attract new volumes, and report a purge or a rollback that did not happen.
- After a real loss of the database, nothing but the servers' reports says where a volume that it no longer knows belongs.
- An entry that a server cached before the location servers had 0.7.0 has no MAC. If a later rollback reaches back before the upgrade, a move from that time is not returned.
