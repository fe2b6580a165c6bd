# Recovery after a partition

**Problem.** In a run on 105 machines, clients that were cut off for 30 s needed about 25 s more to return to normal.

I suspected the reconnect backoff, which reaches 8 s after busy refusals. A reproduction ruled that out: 2,000 simulated
clients, 6,000 calls a second, a server on one shared core, and all its packets dropped for 30 s. At most one connection was
refused. Recovery took 5 s with 2,000 users and 7 s with 20, in two parts:

| Part | Evidence |
|---|---|
| Handshakes, which get a limited share of the server | The same clients need 3 s to connect at the start of the run. On the large cell, a busy server completed 200 to 500 a second, and had thousands to do |
| The backlog of the open-loop generator | 180,000 operations had waited, and the server received up to 172,000 calls a second until they were done. Programs on a mount block instead |

The client had one defect. Its timeout of 5 s ran from the first SYN, so a connection that got through just after the partition
could expire at once in the server's handshake queue, and start again. The timeout now restarts when TCP connects.
With that and the server's changes of the same hour, the run with 20 users took 5 s. All are single runs.
