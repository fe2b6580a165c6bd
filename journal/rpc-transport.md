# The RPC transport

**Problem.** The file server must answer 150,000 mixed calls a second on 4 cores, which is 27 µs of CPU
a call. Earlier measurements put TLS transport alone at 22 to 27 µs. One stream must reach 1 GiB/s, and one
process must hold 19,000 mostly idle connections.

Except for the result at the end, the figures come from a shared 32-vCPU virtual machine with other builds running, so differences
under about 15% are unproven. `cellfs-echo-bench`: 4 server cores, 2,000 closed-loop connections, 64-byte
requests, replies of 150 bytes or (one in four) 4 KiB. Three alternating runs each.

## Event loop and record layer

| Server | k calls/s |
|---|---|
| epoll, `SSL_read` and `SSL_write` (the reference) | 225, 197, 195 |
| epoll, own record layer on EVP | 276, 254, 273 |
| Asio coroutines, own record layer | 239, 255, 248 |
| io_uring (multishot receive, provided buffers, batched sends), own record layer | 265, 255, 261 |
| The whole RPC layer: epoll, own record layer, authentication, fair scheduling | 231, 252, 205 |

The three middle servers are in `alternatives/rpc-transport-candidates.patch`.

- **Own record layer: about +30% alone. Kept.** OpenSSL does the handshake, gives up the traffic secrets
  through its key log callback, and is freed. The wire stays standard TLS 1.3: a test runs a plain OpenSSL
  client against it, with padding and key updates. The cost is 150 lines of security-critical code.
- **io_uring: no gain. Rejected.** The guess was that two system calls a call would matter. In the profile,
  system call entry is under 2%; 71% is the kernel, nearly all TCP and wake-ups, which io_uring also pays.
- **Asio: perhaps 8% slower, within the noise.** The choice was made on design. Fair scheduling needs to know
  that a socket is readable without reading it, which edge-triggered epoll gives with no further call.
- Kernel TLS and gRPC were not tried.

## The cipher

With the own record layer, libcrypto was still 14% of a small call and most of a bulk transfer. OpenSSL 3.0
has no VAES code for GCM, and its provider interface compares parameter names with `strcmp` for each record.
One encryption, cycling through 10,000 keys, two runs:

| Bytes | OpenSSL 3.0 EVP, ns | intel-ipsec-mb 1.3, ns |
|---|---|---|
| 100 | 1,066; 1,022 | 140; 140 |
| 4,100 | 2,837; 2,859 | 746; 649 |
| 16,385 | 7,644; 7,613 | 1,419; 1,772 |

intel-ipsec-mb is in Debian, for x86-64 only. It is used there, and other architectures compile the EVP branch.

## One stream

1 MiB calls, eight in flight, MiB/s:

| Version | Read | Write |
|---|---|---|
| First version (one run) | 1,127 | 583 |
| `memcpy` in place of `std::ranges::copy`, which libstdc++ 12 compiled to a byte loop | 982 to 1,211 | 698 to 768 |
| The same with jemalloc (rejected) | 1,043 to 1,235 | 343 to 444 |
| intel-ipsec-mb, and large frames queued without a copy (measured together) | 1,621 to 2,135 | 1,170 to 1,399 |

## Wrong guess: the server was the bottleneck of the benchmark

The top of the first profile, at 21%, was the server waking client threads: on loopback the sender pays for the
receiver's wake-up, and in a virtual machine that is an expensive interrupt. With clients that poll for 1 ms
before sleeping, the same server went from 165 to 173 thousand calls/s to 205 to 252 thousand. Remote clients
cost a server none of this, so comparisons must use the same client setting on both sides (`--busy-poll-us`).

## Result

On an otherwise idle 32-core machine, three alternating runs: the RPC layer 318, 325 and 343 thousand calls/s,
the reference 243, 281 and 268; one stream 1,328 to 1,661 MiB/s reading and 1,235 to 1,413 writing. On the shared
machine under heavy foreign load the two servers were level (110 to 122 against 114 to 135).

## Reasoned, not measured

- A channel has one timer for all its calls, and both it and the loop's timerfd only ever move earlier. A call
  that is answered in time touches neither.
- Buffers are freed when empty, and the ciphertext buffer belongs to the thread, so an idle connection holds
  its two key schedules and little else.
- A post from another thread writes the eventfd only if the loop is asleep, and only the first one does.
- A short read means that the socket is drained, so a call costs one read and one write.
