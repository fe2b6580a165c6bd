# Ending the hold after a crash early

A new server process does not know its predecessor's callbacks, so it held every acknowledgement until the last lease had
ended: 5 s after the crash, or 5 s after its own start if the runtime directory was gone. One caching client delayed 5,000 volumes.

| Option | Verdict |
|---|---|
| Commit each volume's holders to its store before the grant | Not built. A client's first read of a volume would wait for a sync, and a full or stuck disk could grant no callback. Expiries change too often to commit, so idle holders would cost a whole lease. |
| Sync a horizon every second | Not built. A stuck disk would end all leases, and across a reboot it depends on the wall clock. |
| **Record the holders in a mapped runtime file** | Chosen for crashes. A renewal costs one store. |
| **Record the boot in each partition** | Chosen for power losses. A process of an earlier boot of this machine died before this boot began, so its leases end by an uptime of 5 s. |

I first assumed that a power loss needs durable holders. But a machine takes longer to boot than a lease lasts, so nobody is left to
wait for; the server only could not tell a reboot from a deleted runtime directory. **A simulated power loss that keeps the kernel
running and clears the runtime directory still holds for 5 s**, as do disks from another machine. Two machines with the same machine ID
that pass a disk between them within 5 s would defeat the rule. A review found that LXC and systemd-nspawn give each start of a container
a new boot ID, which ended the hold while leases were valid; only an ID that the kernel itself supplies counts now. The test of a reboot edits the record; no real reboot was timed.

## Why it is safe

- A session's record names the volume and the expiry before the reply that grants them is sent. With over 27 volumes it stands for all.
  A session that finds the 32,768 records taken extends the old horizon, which holds every volume.
- Inherited records stay until they expire, so a second crash or a planned stop loses none.
- A check-in names the *old* epoch, and follows the invalidation of the kernel's caches. My first design took any renewal in the new epoch for
  one. That is wrong if the server returns at another address: the client then has two leases for one session.
- Readers of releases and the clients of a failed primary are not recorded, so those waits stay whole.
- A client with a valid lease on a read-write volume reconnects without waiting for its next call.

The coherence simulation now has three volumes, a kernel cache that lags, too few records, crashes and power losses. It finds stale reads with each of
four planted defects: ignoring the records, dropping them at the second crash, recording one volume only, and checking in before the kernel's invalidation.
Its first version failed about once in 400 seeds. The traces that I read showed a client's *own* write, answered late by the dead process, which the model did
not apply to its lagging kernel cache. With that corrected, 20,000 seeds pass. A seed does not reproduce alone, probably because holders are ordered by address.

## Results

One run each on a busy machine: 1,000 caching clients, 8,000 operations a second, killed at 2 s and started at 3 s. Latency in ms, by the second of submission.

| | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|
| Mutations before, median / p99 | 3,604 / 4,096 | 2,621 / 3,113 | 1,638 / 2,130 | 680 / 1,147 |
| With check-ins | 598 / 1,491 | 8 / 471 | 2 / 11 | 4 / 17 |
| The same, on a later commit | 1,180 / 2,064 | 315 / 1,114 | 2 / 195 | 3 / 16 |

The server is ready 0.2 s after its start. The rest is probably the clients' reconnect backoff, of up to 1 s; the reads' p99 in second 3 is 1.2 to 2 s.

## 19,000 clients: missed

With 18,900 uncached clients and 20,000 calls a second on 4 cores, the server is ready in 0.5 to 0.9 s, but the last clients are served
12 to 16 s after the start, before and after these changes. The target is 5 s. During the return, the cores are full: the kernel has 47% of the samples,
OpenSSL 17% and tokens 4%. Counted by thread, the readers of cold nodes have 22%, much of it in thread switches.

| Change | Result | Kept |
|---|---|---|
| libsodium verifies tokens | 63, 75 and 110 µs against OpenSSL's 170, 148 and 188. Lost in the noise of the whole return. | Yes |
| Handshakes get 80% of a loop instead of 25% (`alternatives/openssl-records.patch`) | Slower, in one run that other work disturbed | No |

Not tried: reading cold nodes on the loop when the page cache has them, and warming the node cache at the start.

## A second attempt: still missed

`bench/workloads/restart.toml`, after handshakes got a growing share of the loops and clients retry every 0.4 s instead of 1 s. In three runs, 99% of the clients were connected
8.1 to 8.8 s after the start. In the two that I read, the last waiting call ended after about 11 s. With 4,000 clients and 25,000 operations a second, these were 3.0 to 3.2 s and 4.6 to 4.8 s.
With 1,000 caching clients, the reads' p99 in the first second fell from 1.56, 2.03 and 1.74 s to 1.25, 1.28 and 1.23 s, in alternating runs.

The server's cores are full for about 8 s. Handshakes need 8 CPU-seconds, and the 120,000 calls that are due by the fifth second need 7 to 15 more, since each arrives alone and finds cold caches.
Four cores have 20. A share of 0.9 for handshakes connected all clients in 5.4 s, but served almost no call for 3 s and ended no sooner; I did not keep it.
In the last 3 s, clients with a backlog wait for credit while a core or more is idle. That part is not explained.
