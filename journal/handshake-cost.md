# What a returning client costs

19,000 clients were served again 10 to 16 s after a restart, and the target is 5 s. We suspected the cryptography.

## Roofline

In the profile of the first 6 s (18,900 uncached clients, 20,000 calls a second, 4 cores), OpenSSL has 12% of the samples and the token's signature 4%.
With the accept and the allocations, a connection costs about 0.4 ms. So all of them need 7.6 s of CPU time, or 1.9 s of four cores.
But handshakes got only their share of the loops, a quarter. A share of 0.9 later connected all clients in 5.4 s, and yet their backlogs ended no sooner.
In the profile, the rest went to the calls of clients that were already back, at three times their usual cost:
every node was cold, and the threads that read them had 22% of the samples, much of it in thread switches.

## Options for the handshake

OpenSSL 3.0 alone, in one thread, without sockets or a token. CPU time in µs, as the least of three means of 500; on that busy machine the greatest was up to 2.7 times as much.

| | Server | Client | Verdict |
|---|--:|--:|---|
| Full, X25519 and ECDSA P-256 | 265 | 653 | Kept |
| Full, with P-256 for the key exchange | 353 | 765 | No |
| Resumed, with a key exchange | 196 | 192 | No. It would save the server 0.3 s of the return. |
| Resumed, without one | 92 | 142 | No. It would save 0.8 s, and give up forward secrecy. |

Both kinds of resumption need ticket keys that outlive the process, and a record layer that continues OpenSSL's sequence numbers.

## Cold nodes

A miss on an inode now also loads the 32 around it, which usually share its block of the tables. It does so only for users' reads of the live volume, and only while the
node cache is half empty, so it displaces nothing. Reading RocksDB's cached blocks on the loop was not built: the key index's locks can be held by low-priority threads.

In one pair of runs on a quiet machine, the return took 6.5 s instead of 6.8, and the server used 1.4 s less CPU time. That is within the noise of single runs.
