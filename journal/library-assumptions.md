# What we assume of libraries and the kernel

Earlier reviews checked these assumptions from memory and by experiment. This time a model that had not written the
code read it beside Debian 12's source packages: RocksDB 7.8.3, OpenSSL 3.0.22, intel-ipsec-mb 1.3, libfuse 3.14.0,
MIT Kerberos 1.20.1, libarchive, Linux 6.1 and man-pages 6.03, and beside the text of RFC 8446. "Reproduced" means that a
test failed before the fix. The other mismatches were found and fixed by reading alone.

## Mismatches

| We assumed | The source says | Consequence | Fix |
|---|---|---|---|
| After `EMFILE`, `ENFILE`, `ENOMEM` or `EDQUOT`, RocksDB can be retried | `db/error_handler.cc`: in a manifest write or a compaction they are fatal, and every later ingestion returns the same status | The store took that for a full disk and retried for ever, without another checkpoint | A stopped database is replaced from the mirror. Reproduced: `IngestsAgainAfterALackOfDescriptors` |
| Only RocksDB's own errors can name an exhausted resource | The same test: our `remove_all` failed with `EMFILE` | It counted as damage, and disabled recovery until a restart | One check for every error of the tables. Reproduced |
| Freeing the 16 MiB ballast lets RocksDB resume after `ENOSPC` | `SstFileManagerImpl::ClearError` waits for `write_buffer_size`, 64 MiB | No checkpoint, and so no removal of a segment, until a restart | `write_buffer_size` is 64 KiB; we use no memtable |
| `EnableFileDeletions` undoes one `DisableFileDeletions` | `db.h`: `force` defaults to true. RocksDB disables deletions itself after a failed manifest write | Updating the mirror cancelled that protection | `force = false` |
| A successful `write` means that the output is complete | `close(2)`: network file systems report errors at `close`. Our own mount does | `file get`, `volume dump` and `backup export` exited with 0 although the output was lost | `File::flush`. Reproduced for all three |
| `archive_write_header` reports the previous entry's errors | `archive_write_disk_posix.c` drops all but fatal ones, and ignores `close` | `backup extract` into a mount could leave a short file | We end each entry ourselves. Our mount reports the error when the times are set. NFS reports it to a final `syncfs` (`fs/nfs/write.c`) |
| An exclusive `flock` works on a read-only descriptor | `flock(2)`: not on NFS | Pruning failed on such a repository | Opened for writing if possible. Not tested on NFS |
| The acceptor reports an anonymous ticket in `GSS_C_ANON_FLAG` | `accept_sec_context.c` never sets it | The check did nothing. Harmless unless the user `WELLKNOWN/ANONYMOUS` exists | The name is checked |
| `PEM_read_bio_*` only parses | Without a passphrase argument, it prompts on the terminal for encrypted input | A command or server could block | An empty passphrase |
| With wildcards off, a host name matches only itself | `X509_check_host(3)`: a leading dot matches every subdomain | None, because no node has such a name | Such a name matches nothing |
| Our record layer enforces RFC 8446's sizes | Section 5.4 limits the plaintext to 2^14 + 1 bytes | We accepted 239 more | Refused |

Reading missed a worse one, which the [fault campaign](fault-campaign.md) found: RocksDB ignores a read error while it
finds an ingested table's key range. We had read only the part of that file that syncs.

## Deliberate deviations

| Source | Deviation | Why it is safe |
|---|---|---|
| RFC 8446, sections 5.2 and 6.1 | After the handshake we close without an alert or `close_notify` | Frames have lengths, and the end of a connection never means success |
| `open(2)` advises against mixing `O_DIRECT` and buffered I/O | Segments are written directly and read through the page cache | `iomap_dio_complete` invalidates the range after the write, and every read is checksummed |
| `accept(2)` advises an immediate retry after a network error | We pause accepting briefly | It only delays |
| The kernel asks to clear set-ID bits unless the caller has `CAP_FSETID` | We clear them unless the caller is root; libfuse 3.14 hides the flag | Mounts are `nosuid` |

## Confirmed

| Subject | Assumption | Source |
|---|---|---|
| RocksDB | Ingestion syncs the linked table and its directory | `external_sst_file_ingestion_job.cc` |
| | `GetLiveFilesStorageInfo` reads the tables and the manifest's number and size under one lock, and can skip the flush | `db_filesnapshot.cc` |
| | A table's `name` starts with a slash; only `ENOSPC` is `IsNoSpace` | `metadata.h`, `io_posix.cc` |
| OpenSSL | The key log gets both traffic secrets. With 0 tickets, no record uses them during the handshake | `tls13_enc.c`, `statem_srvr.c` |
| | An exporter without a context equals one with an empty context | `tls13_enc.c` |
| | An empty host name turns the check off; GCM's final call writes no output | `X509_VERIFY_PARAM_set_flags(3)`, `ciphercommon_gcm.c` |
| RFC 8446 | Nonce, associated data, padding, labels, the order of a key update, and 2^23 records for each key | Sections 4.6.3, 5.2 to 5.5, 7.1 to 7.3 |
| intel-ipsec-mb | It needs SSE 4.2, AES-NI and PCLMULQDQ. Each GCM call stores to the global `imb_errno`, which we do not read afterwards | `intel-ipsec-mb.h`, `error.inc` |
| GSSAPI | A client without a binding is accepted, and cannot set `GSS_C_CHANNEL_BOUND_FLAG`; the store's `rcache` key applies | `accept_sec_context.c`, `acquire_cred.c` |
| libfuse | It never sends `FUSE_PARALLEL_DIROPS`; the reply to `INIT` follows the callback; its buffer holds a 1 MiB write | `fuse_lowlevel.c` |
| | A read returns 0 after an unmount and `-EAGAIN` when idle; the interrupt callback holds the request's mutex | `fuse_lowlevel.c` |
| Kernel | Invalidating attributes locks no page, and gives `ENOENT` for an unknown inode; invalidating an entry locks its directory | `fs/fuse/inode.c`, `dir.c` |
| | A direct `O_DSYNC` write is followed by no `FSYNC`; a missing `fsyncdir` is remembered | `fs/fuse/file.c`, `dir.c` |
| | `F_SETFL` gives `EINVAL` without direct I/O | `fs/fcntl.c` |
| | Accepted sockets inherit keepalive; an unread timerfd wakes epoll at each expiry | `tcp_minisocks.c`, `timerfd.c` |
| | A short read has drained a stream socket; the parent-death signal follows the creating thread, which is the supervisor's main thread | `epoll(7)`, `prctl(2)` |

The kernel that runs the tests is newer than the source that was read.

## Code added after 4ceb03b

A second pass, on a3617b3, used the same versions, and Linux-PAM 1.5.2 and libsodium 1.0.18. The calls of OpenSSL and GSSAPI had not changed, except
that the login hook now uses a keytab. The mount's page and size coherence was not part of it; see [that entry](kernel-file-state.md).

| We assumed | The source says | Consequence | Fix |
|---|---|---|---|
| A session module runs in the machine's mount namespace | `pam_namespace.c`: a login's namespace is a recursive slave, and `su` inherits it | No other login saw a mount that `su` had started | The hook changes its namespace. Reproduced |
| Installing a PAM profile changes the enabled rules | `pam-auth-update` copies profiles into `/etc/pam.d` only when it is run | An upgrade kept `pam_exec` | A `postinst` |
| A mount gets 65,535 background requests | `fs/fuse/inode.c`: without `CAP_SYS_ADMIN`, at most `max_user_bgreq`, which follows the machine's memory | More reads than that, waiting for a dead server, delay other volumes' read-ahead | None: it is the administrator's limit |
| A memory cache for a keytab's tickets ends with the credential | `acquire_cred.c`: only one that the library made for a password does | `login --keep-alive` keeps two tickets for each renewal, twice a day | None |

| Subject | Confirmed assumption | Source |
|---|---|---|
| PAM | `pam_namespace` runs its script with an empty environment and root's real ID, as a child of the login process, with the user as the fourth argument | `inst_init` |
| GSSAPI | With a named cache, a keytab's tickets never reach the user's collection | `acquire_cred.c` |
| libsodium | `sodium_init` may be called again and concurrently, and then returns 1 | `core.c` |
| RocksDB | The file count of a level is only a string property; the number of running compactions is an integer one. A compaction filter is borrowed and shared by threads; ours outlives the database | `internal_stats.cc`, `options.h` |
| Kernel | `FUSE_TMPFILE` has the arguments and reply of `FUSE_CREATE`, and libfuse 3.14 has no handler for it | `fs/fuse/dir.c`, `fuse_lowlevel.c` |
| | `allow_other` admits every process of the mount's user namespace and its descendants | `fuse_allow_current_process` |
| | A stored byte extends the file. An unknown notification is refused. `FUSE_NOTIFY_PRUNE` takes any number of IDs, if the size matches | `fs/fuse/dev.c`; the patch that added pruning |

## SQLite, protobuf and libarchive

The design review found these by reading. No failure had been seen, and none of the fixes was run on NFS.

| We assumed | The documentation says | Consequence | Fix |
|---|---|---|---|
| Any processes can share a database in WAL mode | They must be on one host, because they share memory | Two hosts could corrupt the catalog of a repository on NFS | `catalog.lock` gives it to one host at a time. Others build a catalog in memory, as on a full disk. A rollback journal would let a frozen reader block the backup |
| A damaged database can be unlinked | Not while it is open: the old and the new one then share the names of their journals | The same | Only under the exclusive lock. Reproduced: the file was replaced under a running backup |
| Equal messages have equal bytes | Serialization is not canonical across builds | A returned revocation would be dropped as forged | A record carries the bytes that its MAC covers. The MAC itself is unchanged, so records and members of 0.4.1 still verify. It doubles the size of a server's copy of the directory |
| The same, for catalog rows | The same | A pruned dump would stay listed | Rows are found by pack, offset, volume and time |
| The stream's decoder makes every extracted path safe | It refuses empty names, `.`, `..`, `/`, NUL and duplicates. But an unordered stream may repeat an inode | A directory that is repeated as a symlink would keep its entries, and libarchive follows symlinks without `ARCHIVE_EXTRACT_SECURE_SYMLINKS` | Only directories have paths below them. That flag would refuse an output path through a symlink |

## The linker

A clean build once failed because lld 19 aborted in `realloc`. Its set of CPUs was being changed at the time. With the
affinity switched between 3 and 10 CPUs every 3 ms, 15 of 60 links failed; with `--threads=8`, which the presets now pass, 0 of
60. A first attempt that switched every 20 ms had shown nothing.
