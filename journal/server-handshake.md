# The server's own TLS handshake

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

So the libraries are now at 1.6 times their roofline instead of 2.8. An earlier run of the first column, with more contention, had about 640 in them.
We had expected about 200: the primitives themselves take 40% longer in a server than in a loop.

## Options

| Option | Result |
|---|---|
| **Build the server's messages ourselves** | Kept. The algorithms are fixed and clients have no certificates, so the server parses only a ClientHello and compares a Finished. It costs about 450 lines of security-critical code. |
| An OpenSSL library context for each loop | 40 µs less, [earlier](connection-storms.md) |
| Another TLS library | Not built. Debian 12 has BoringSSL only as Android's private library, whose symbols are OpenSSL's, which LDAP also loads. wolfSSL is under the GPL. |
| Resumption with a key exchange | Not built. It would now save only the signature, 26 µs, because a returning client's token is already cached. It does nothing for a first connection. |
| Reusing the server's X25519 key | Not built. It would save 40 µs, and weaken forward secrecy. |
| HMAC from a prepared OpenSSL context | Not built: 0.5 µs instead of 1.0, or 12 µs a connection, and each thread's context would retain its last key. |
| Our own handshake in clients too | Not built. OpenSSL costs a client 1 ms, which only the load generator notices, and a mistake there would accept a false server. It also checks our side in every connection. |

**A wrong guess:** that no client needs a HelloRetryRequest, since all of ours offer only X25519. The tests' plain OpenSSL client did, because the test machine's
`openssl.cnf` prefers another group. The server now sends one.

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

From 84,000, later seconds also miss 20 ms with every variant, so the first second no longer sets the capacity.

`mass_start`, three runs. Figures are the p99 in ms.

| Threshold, catch-up | Connected users' reads | Their mutations | New clients' first second | The second of the reconnect |
|---|---|---|---|---|
| OpenSSL, 1 ms | 16; 9; 14 | 4,063; 3,506; 4,325 | 3,604; 3,703; 5,046 | 5,308; 4,194; 5,833 |
| 1 ms | 12; 15; 10 | 2,032; 1,458; 2,392 | 1,819; 1,868; 1,933 | 2,818; 2,884; 3,441 |
| **3 ms** | 14; 11; 13 | 1,917; 1,425; 2,032 | 1,819; 1,638; 1,671 | 2,884; 2,425; 3,015 |
| 3 ms, a tenth of the catch-up | 18; 24; 18 | 1,622; 1,638; 1,556 | 1,671; 1,655; 1,802 | 2,621; 2,490; 2,425 |
| 8 ms | 25; 10; 17 | 2,753; 795; 1,622 | 1,999; 1,720; 1,868 | 3,441; 1,524; 2,654 |

The cheaper handshake alone halves the waits. The threshold adds little, but 3 ms was the only variant without a failure, and it is the loop's target delay, so one parameter is gone.
A shorter catch-up costs connected users' reads.

## What remains of a storm

Connected users' mutations still wait for the reconnecting clients that cache their files: 2.7 to 3.5 s at the p99 of the worst second, against 4.5 to 4.9. One profiled run, on a contended host, had 4.9.
In its 2.5 s after the reconnect, cryptography had 12% of the server's samples, and `send` over 30%. The rest was mostly the calls of clients that were back already.
The heavy user sent about 25,000 calls a second meanwhile, and over half were refused after their wait. We did not separate their cost. Withholding that user's credit while handshakes wait is the next candidate.
