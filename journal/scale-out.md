# The whole cell on separate machines

`docs/internals/scaling.md` describes the machines and has the results. Unless stated, each comparison here is one run against
one run, on machines whose speed varies, so only large differences mean anything.

## Driving it

`cell init`, `--new-cell` and the shards worked at the first attempt, on 14 machines and then on 105. Two things were
changed beforehand, by calculation:

| Problem | Options | Chosen |
|---|---|---|
| Shard 0 would hold 27 GB of repositories on a disk with 24 GB free, and its clients would measure the tools' traffic | Back up a sample; run the tools outside the generator, unchecked; shards that are backup hosts | The last, `--tool-shard-count`. Real cells divide the nightly run in the same way. |
| One machine would write 22 GiB and 3.4 million files | Keep it (not measured); let every shard fill a part | Every shard: 22 to 28 s, after 16 to 21 s to create the volumes |

I expected the exchange of histories through the cell to be a third problem, and considered compressing them. It was
not: 11 GB over 60 servers is little, and exchanging, reading back and checking 109 million results took 75 to 82 s.

## Only 2,048 clients could cache a volume

Servers with copies of the popular software volumes reported 220,000 to 450,000 callback evictions, with 60,000 of their
2,097,152 callbacks in use. Each of the table's 1,024 shards had 1/1,024 of the capacity, and all holders of one object
are in one shard. About 2,000 clients of a copy filled the shard of its release callback. They evicted each other, and
those refused the whole-volume callback could cache nothing. No test on one machine had that many clients on one copy.

| Option | Verdict |
|---|---|
| Fewer shards | Not built. It only moves the limit, and lengthens each sweep under a lock. |
| Spread one object's holders over shards | Not built. A mutation would take many locks. |
| One limit for the table; a shard's share matters only when the table is nearly full | Chosen. It costs one shared counter. |

With this change alone, evictions on `file-2` fell from 348,769 to 0, and its calls from 17,600 a second to 10,000.
The second figure is from a shorter run without the burst, with colder caches.

## A release stalled the popular servers

Releasing 50 volumes raised the uncached read p99 of the whole cell to 6.4 s. I first blamed the callback table, but
after that fix it was still 5.4 s. On one server, calls rose from 10,000 to 42,000 a second, of which 30,000 were refused,
and 1,400 clients that failed over opened new connections. A profile put 30% of its CPU time on the disk threads: every
client asks which inodes the release changed, and each answer compared the two snapshots again.

A partition now caches those lists, so the event loop answers. Sending the list with the invalidation would also save
the call, but changes the protocol, and was not built.

| `campus_cell.toml` | Before both fixes | After, with other changes of the same half hour |
|---|--:|--:|
| Worst second's uncached read p99 during the release | 6,423 ms | 1,507 ms |
| Uncached p99 over the run, reads; mutations | 248; 252 ms | 70; 104 ms |
| The same on the overloaded server | 1,589; 1,491 ms | 184; 266 ms |
| Calls per second for 100,000 operations on read-only volumes | 162,787 | 121,744 |

The disturbance still lasts 7 s. Each client makes two calls for each released volume, on servers that are near the
limit of their network. The generator also puts the copies of the most popular volumes on the same few servers.

## The overloaded server

The burst saturated the machine before the server: a TCP connect, which no server thread handles, had a p99 of 67 ms.
Fair queueing cannot reorder that queue. The burst's 1,000 clients also caused 21,000 to 30,000 refusals a second beside
28,000 to 48,000 answers, where `client-backpressure.md` calculates one in eleven. Each client sends two calls after every
retry delay, and with many clients that minimum dominates.

`alternatives/adaptive-retry-delay.patch` doubles the delay while refusals are frequent. Six one-core servers with
2,500 operations a second each, alternating:

| | Without | With |
|---|---|---|
| Calls per second for 14,958 operations | 24,514; 23,166; 19,768 | 19,620; 19,273; 19,651 |
| Goodput | 6,457; 7,242; 9,541 | 7,810; 7,929; 8,148 |

After two pairs I believed in it. The third reversed the result, so it was not kept.

## Found in the first runs

`restarts.md` and `location-server.md` follow up all but the last of these.

- After the power cut of the whole cell, `file-4` stayed overloaded. It has copies of the four most popular volumes, and
  its host withheld 16% of its time. It accepted 31,895 connections and completed 10,135 handshakes. The likely cause is that
  handshakes wait in arrival order while clients give up after 5 s. Serving the newest first is the next thing to try.
- Clients that were cut off for 30 s took about 25 s more to return to normal. The generator's own lag reached a p99 of 230 ms
  in that run, so the client machines are part of the cause.
- A planned restart makes mutations wait for a lease, as a crash does. A server could recall its leases before it stops.
- Every file server has three one-second polls open, each on two location servers. That is probably most of the idle load.
- Without a majority, `volume show` took 4.2 s.
- With 3 million volumes, changes wait 2.9 s for a snapshot. Encoding on another thread needs a copy-on-write table.
- Backup hosts divide volumes by ID, so with 60 servers and 4 hosts, one host held all of a server's volumes.

## Releases without notifications

The release still decided the p99 of the whole run. `bench/network_probe.py` showed why: on the six-server model of
`restarts.md`, the p99 of bare TCP rose from 8 to 15 ms to between 220 and 660 ms, with up to 4,800 retransmissions a second. Thousands
of notifications and confirmations left at once. Nobody waits for those confirmations, and a lease already bounds how stale
a reader can be. A copy with over 256 readers now only queues the invalidation, and each reader finds it in its next reply.

| Worst second's uncached p99 during the release | Notified | Queued |
|---|--:|--:|
| Six servers, the same machines: reads; mutations | 631; 934 ms | 38; 76 ms, and 45; 89 ms |
| The campus cell, with every other change between its runs | 1,507; 3,899 ms | 56; 76 ms |

The price is that such readers see a release up to 5 s later. Spreading the breaks over time was not built, because it would
add to that bound.

## What is the network's

I had attributed the median server's p99 of 22 and 35 ms to the network. Part of it was the release. It is now 13 and 22 ms, beside
15 ms for bare TCP in the same run; the machines and the data path also changed in between.

The overloaded server's p99 got worse, from 184 and 266 ms to 393 and 504. Nearly all of that comes from 5 s at the burst's start. The server received
32,000 to 43,000 calls a second, refused almost none and held 99% under 50 ms, while bare TCP took 900 ms. Later the same tunnel carried
130,000 calls a second at a p99 of 81 ms, presumably because backlogged clients send several calls in a packet.

So the server admits what it can serve, and that is more than this link can carry. To do better it would have to limit the heaviest user
by the delay that it sees in the network. `link-congestion.md` follows that up.
A trial of `cellfs user cap` failed, because the generator's users are not in the database.

## Two mistakes

A backup host's log said that it began to verify before the run's end, and I blamed its clock. In fact a shard without
clients did not wait for the end. No check was weakened, because it then waited for the other shards' histories, but the
sampled restores of these runs happened under load.

File servers from one build crashed at their first mutation. A header had been edited during that build, so its
objects disagreed on a structure's layout. A clean build of the same source was correct.

## On one machine

`campus_cell_small.toml` (12 file servers, 15,003 volumes) later reported three lost writes. `backup restore` had begun to
exit with 3 for a dump with unreadable bytes, and the generator took that for a failed restore. It now accepts that status
for volumes that it damaged itself, and still checks their contents. The run then had no violation in 945,638 results.
