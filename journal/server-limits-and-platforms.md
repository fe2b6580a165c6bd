# Unbounded requests and platform assumptions in the servers

A reading of the servers' code asked two questions: what can one well-formed request make a server
store or allocate, and what does the code assume of the CPU and the file system? Nothing here was timed.

| Problem | Evidence | Change | Rejected, by reasoning only |
|---|---|---|---|
| Unknown protobuf fields passed into the Raft log and into user records | Reproduced: one request of a plain user made `audit list` fail with a reply of 8,388,689 bytes, and a revoked token of 18 bytes was stored as 15,382. By reading, such records also stop replication and the file servers' copy of the user directory | Discard them before the command is built | Discarding them when applying: members of different versions would diverge |
| A frame can hold 4 million empty submessages, which are allocated before any handler counts them | An anonymous request with 100,000 reached its handler | Count the fields of requests above 128 KiB first, up to 65,536 | A frame limit of 1 MiB still allows 500,000 |
| A client that never raises its watermark keeps all its results in memory. An unlock needs no right, so anyone could | By reading | 500,000 results for each user and partition | A limit for each session: sessions cost one handshake. Not recording calls that change nothing: a late duplicate of an open could create the file |
| intel-ipsec-mb needs AES-NI | Reproduced: `cellfs volume list` aborted under `qemu-x86_64 -cpu qemu64`, and now works | Select OpenSSL at run time | Documenting it: that CPU model is a common default |
| tmpfs refuses `O_DIRECT` before Linux 6.6 | By reading; the test uses `/dev/null`, which also gives `EINVAL` | Set the flag with `fcntl`, and accept `EINVAL` | |
| ZFS lacks `RENAME_EXCHANGE` before 2.2 | Not run on ZFS | Two renames; the next start undoes the first if the second is missing | |
| 512 descriptors were reserved for all partitions, and each can open about 390 | By reading | 512 for each partition | |

Not solved: extended attributes and inodes do not count against a quota on bytes, and the quota on files is
unlimited by default. Counting attributes would change the stored usage, which `check` verifies.
