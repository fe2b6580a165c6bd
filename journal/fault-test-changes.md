# Fault tests that were relaxed after they failed

Several checks of the fault campaign were changed after a failure (see `fault-campaign.md`). A model that had not
written those changes read them against the promises. It found seven weaker than they should be.

| Change | What it could hide | State |
|---|---|---|
| The storm client left `hardest_case` for `retry_storm`, which runs only on request | A measured miss: busy replies of up to 1,046 ms, never shown to be the client's own backlog | **Open.** Time from the socket write to the kernel's receive timestamp, fix what remains, and run it by default |
| `ESTALE` is accepted for listings of a release | A mount that always fails | Each round now ends by reading the newest release with no error accepted. During faults it is still accepted without proof that no copy had the release |
| `EIO` is accepted for a lock after 20 s without progress | A lock that never works again | Each round now ends by locking from both mounts and checking the counter. During faults the 20 s still include healthy waits |
| One disk fault excuses I/O errors on every server for the whole round | Spurious `EIO`, such as the campaign's bug 4. The final read-back is strict | **Open.** Accept them only from that server, between the fault and its recovery |
| A backup that reported damage is not sampled for restores | A bad dump of its undamaged volumes | **Open.** Skip only the reported volumes |
| TSan ignores any race with a RocksDB frame | Races on our buffers that RocksDB reads | **Open.** Instrument RocksDB, or name its internal functions |
| No majority freeze starts in a round's last 10 s | Half of a 20 s round's window | **Open.** Extend the load instead |

It accepted the others: exit status 3 for deliberately damaged data, running the tests with time limits alone, the
libfuse and protobuf suppressions, and removing the network split that cut clients off while their reply times were checked.
