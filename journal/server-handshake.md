# The server's own TLS handshake, built and withdrawn

**Neither change here is in the product, and every capacity target is missed.** The handshake worked, and halved the waits in a storm. But it saves only 26% of a connection's cost,
and our standard is speed on well-kept libraries: that gain does not pay for protocol code of our own before authentication. It is `alternatives/own-tls-handshake.patch`.
The share's threshold of 3 ms was measured only together with it, so it is 1 ms again. With OpenSSL's handshake, it remains the first thing to try.

## Problem

`night_capacity` failed operations at rates that the server could sustain. Its 5,000 clients connect in a warm-up of 3 s, and the last ones waited for
longer ([handshake-share](handshake-share.md)). A larger share had only moved the wait to other users, so this time we attacked the cost.

## The roofline

Each primitive alone, with warm caches, on a virtual Xeon. The figure is the least of five means of 300, in µs.

| Step | Library | µs |
|---|---|--:|
| X25519: a new key, and the shared secret | libsodium | 40 + 43 |
| ECDSA P-256 signature, with a prepared context | OpenSSL | 26 |
| The token's Ed25519 signature, unless the server has seen the token | libsodium | 51 |
| About 24 HMACs | libsodium | 24 |
| **Sum** | | **184** |

The profile of 4,827 clients that connect and make four `stat` calls each, in µs for each connection. The machine was busy, and each column is one run.

| Samples in | OpenSSL's handshake | Ours |
|---|--:|--:|
| libcrypto and libssl | 317 | 54 |
| libsodium | 67 | 201 |
| libc and jemalloc: mostly OpenSSL's locks, name comparisons and allocations | 132 | 43 |
| **These libraries** | **516** | **298** |
| The kernel, with the four calls, their wake-ups and the close | 300 | 269 |
| The rest of the server, likewise | 119 | 129 |
| **Total** | **935** | **696** |

So the libraries were then at 1.6 times their roofline instead of 2.8. An earlier run of the first column, with more contention, had about 640 in them.
We had expected about 200: the primitives themselves take 40% longer in a server than in a loop.

## Options

| Option | Result |
|---|---|
| **Build the server's messages ourselves** | Built, and withdrawn. The algorithms are fixed and clients have no certificates, so the server parses only a ClientHello and compares a Finished. It costs about 450 lines of security-critical code. |
| An OpenSSL library context for each loop | 40 µs less, [earlier](connection-storms.md) |
| Another TLS library | Not built. Debian 12 has BoringSSL only as Android's private library, whose symbols are OpenSSL's, which LDAP also loads. wolfSSL is under the GPL. |
| Resumption with a key exchange | Not built. With our handshake it would save only the signature, 26 µs, because a returning client's token is already cached. It does nothing for a first connection. |
| Reusing the server's X25519 key | Not built. It would save 40 µs, and weaken forward secrecy. |
| HMAC from a prepared OpenSSL context | Not built: 0.5 µs instead of 1.0, or 12 µs a connection, and each thread's context would retain its last key. |
| Our own handshake in clients too | Not built. OpenSSL costs a client 1 ms, which only the load generator notices, and a mistake there would accept a false server. It also checks our side in every connection. |

**A wrong guess:** that no client needs a HelloRetryRequest, since all of ours offer only X25519. The tests' plain OpenSSL client did, because the test machine's
`openssl.cnf` prefers another group. The patch sends one.
It also passed the Kerberos tests, which use the channel binding, served clients of 0.7.0, and ran 870,000 fuzzed inputs under ASan and UBSan.

## The share

Handshakes keep half of a loop until light calls wait for a threshold, and then have a tenth. A new client's calls stay in their flow for as long as it has waited (the catch-up).
All runs are on a quiet EPYC with the real disk, alternating. The first row has OpenSSL's handshake, and the others ours.

`night_capacity` for 4 s, one run at each rate: failed operations, and the mutations' p99 in the first second, in ms.

| Threshold, catch-up | 78,000 a second | 84,000 | 90,000 |
|---|---|---|---|
| OpenSSL, 1 ms | 35; 311 | 496; 860 | 3,108; failures |
| 1 ms | 0; 41 | 0; 25 | 128; 180 |
| **3 ms** | 0; 10 | 0; 44 | 0; 81 |
| 3 ms, a tenth of the catch-up | 0; 36 | 0; 57 | 10; 236 |
| 8 ms | 0; 13 | 0; 46 | 3; 483 |

From 84,000, later seconds also miss 20 ms with every variant, so with our handshake the first second did not set the capacity.

`mass_start`, three runs. Figures are the p99 in ms.

| Threshold, catch-up | Connected users' reads | Their mutations | New clients' first second | The second of the reconnect |
|---|---|---|---|---|
| OpenSSL, 1 ms | 16; 9; 14 | 4,063; 3,506; 4,325 | 3,604; 3,703; 5,046 | 5,308; 4,194; 5,833 |
| 1 ms | 12; 15; 10 | 2,032; 1,458; 2,392 | 1,819; 1,868; 1,933 | 2,818; 2,884; 3,441 |
| **3 ms** | 14; 11; 13 | 1,917; 1,425; 2,032 | 1,819; 1,638; 1,671 | 2,884; 2,425; 3,015 |
| 3 ms, a tenth of the catch-up | 18; 24; 18 | 1,622; 1,638; 1,556 | 1,671; 1,655; 1,802 | 2,621; 2,490; 2,425 |
| 8 ms | 25; 10; 17 | 2,753; 795; 1,622 | 1,999; 1,720; 1,868 | 3,441; 1,524; 2,654 |

The cheaper handshake alone halves the waits. The threshold adds little, but 3 ms was the only variant without a failure, and it is the loop's target delay, which would save a parameter.
A shorter catch-up costs connected users' reads.

## What remains of a storm

With both changes, connected users' mutations still waited for the reconnecting clients that cache their files: 2.7 to 3.5 s at the p99 of the worst second, against 4.5 to 4.9. One profiled run, on a contended host, had 4.9.
In its 2.5 s after the reconnect, cryptography had 12% of the server's samples, and `send` over 30%. The rest was mostly the calls of clients that were back already.
The heavy user sent about 25,000 calls a second meanwhile, and over half were refused after their wait. We did not separate their cost. Withholding that user's credit while handshakes wait is the next candidate.

`connection_storm`, compressed to 14 s on reserved CPUs of a busy Xeon. Ordinary users' p99 was 8.3 to 8.6 / 13 to 14 ms in three runs with both changes, and 7.7 to 9.6 / 13 to 15 in three of 0.7.0.
But the storm's own users completed 66,000 to 77,000 calls a second, against 85,000 to 98,000. The generator lagged by 0.2 to 0.8 s in all six, and we did not find the cause.

## Capacity

On a quiet EPYC with the real disk, in the order of the runs. **6d7d5363 has both changes,** which should matter only in the first seconds. We planned three rounds, and the time sufficed for one and a half.
`*` marks runs in the second round, whose vCPUs waited 45 to 310 s for the host. Latencies are the p99 in ms, as reads / mutations.

| `night_capacity`, 4 cores | Offered, 1000/s | Goodput | p99 | Mutations in the first second |
|---|--:|--:|---|--:|
| 6d7d5363 | 78 | 76.9 | 20.5 / 36.4 | 25 |
| 5ce6782 | 72 | **71.9** | 6.0 / 13.6 | 44 |
| 6d7d5363 | 70 | 69.2 | 13.6 / 25.3 | 10 |
| 5ce6782 | 81 | 79.7 | 17.7 / 31.7 | 119 |
| 6d7d5363 * | 62 | **62.1** | 3.6 / 8.3 | 11 |
| 5ce6782 * | 75 | **74.4** | 6.5 / 14.1 | 53 |
| 6d7d5363 * | 67 | **67.1** | 5.9 / 12.7 | 27 |
| 5ce6782 * | 81 | Invalid | | |

So the best goodput within 20 ms was 67,100 against 74,400, or **0.9 times 5ce6782.** The misses of 6d7d5363 were in seconds 10 and 11, so handshakes did not cause them.
That may be a regression, which these few runs neither prove nor explain. The roofline is still the 136,000 of [call-budget](call-budget.md), computed for a Xeon.

| Run of 6d7d5363 | Result |
|---|---|
| `night_capacity` on 8 cores | 144,700 with 7.3 / 16.1, which is 2.2 times its best on 4 cores. Invalid at 162,000. One run each. |
| `peer_mix` | Invalid at 150,000 and 134,000, and at 120,000 * and 107,000 *. We started too high, and found no rate that it sustains. |
| NFS-Ganesha beside it, with 96 and 960 connections | 81,500 and 80,000; 49,900 * and 54,800 * |

So `peer_mix` is below 1.65 times Ganesha there.

## The cost of a call

We changed nothing. A new profile of `night_capacity` at 75,000 was as flat as the last: `send` has 23% of the samples, mutations on the loops 13%, read handlers 12% and `recvmsg` 7%.
The largest avoidable items are about 1% each: the reads of the clock, and `RequestTable`'s index of sessions by volume, a tree that grows with every volume that a live session has changed.
