# The largest single calls

## Problem

No single call may hold up other users. `volume-nodes.md` listed large removals as one commit, although a removal or truncation
already only hid its pages. So the question was which work is still proportional to the size of a file, a directory or a set of clients.

## Files

A partition had two volumes, and one had a file with one byte in each of 300,000 pages. A thread for each volume committed a small
change every millisecond. The table has their slowest commit in ms, as other volume / same volume. These are single runs at a load
average near 100, where the idle partition had 11 to 31.

| During | Before | After |
|---|--:|--:|
| Removal | 0 / 2 | 4 / 6 |
| Truncation to 0 | 0 / 7 | 3 / 2 |
| The erasure in the background | 37 / 64 | 41 / 36 |
| **A snapshot directly after the truncation** | 1,721 / 6,498 | 49 / 62 |
| **Truncation to 1 byte** | 37 / 8,561 | 4 / 3 |
| A hole in the middle half | 10 / 1,098 | 12 / 367 |

No snapshot may have hidden pages, so its transaction erased them all. Now it fails, one step of the erasure is committed, and it is
repeated behind the volume's waiting mutations. I first resubmitted it when the step was durable. That would post from the log's
thread to workers that a closing partition has already destroyed.

A partial truncation read every hidden page to lower the usage. Now it reads the shorter of the hidden and the remaining range.
**The last row is therefore not bounded:** its code is unchanged, and the difference is the machine's load. It delays only mutations
of its own volume. A bound needs either byte counts in the page tree, or a usage that falls as the erasure proceeds; both change
what is stored.

The search for a hole reads every page before it. For a large file it now runs on a worker instead of an event loop.

## Directories

By reading, not measured: a listing has at most 1,024 entries, a change touches one path of a B+-tree, and only an empty
directory can be removed.

## Callbacks

**This is not bounded.** A loop sends all of its invalidations at once, and their confirmations then queue as calls of light users.
In a real cell, 8,000 clients cached one file, which a writer changed every few seconds. The load tool and the server shared 14 cores
with other work, at a load average of 60 to 140, so the figures include the clients' own delays.

| Design | Another volume's slowest read, ms | The slowest write, ms |
|---|--:|--:|
| All at once (kept) | 376; 2,002; 439 | 391; 633; 437 |
| Beyond 256 on a loop, they wait for turns with a share of 25% (`alternatives/notification-turns.patch`) | 3,046; 2,533 | 1,909; 1,598 |

I expected the turns to let other calls overtake. They were worse in both alternating pairs, and I did not trace why. The comparison
should be repeated on idle cores.
