# A shared mount skipped mode checks

Found by the independent test of access checks and administration, and those of the clients and the mount.

**Symptom.** A local user read a volume with a 0700 root at its first use, opened another user's 0600 file with a racing `O_CREAT`, and read the
snapshot of a file after `chmod 600`.

**Cause.** The daemon left all mode checks to the kernel, which saw a placeholder for a mount point that nobody had entered, only the directory for
CREATE, and the old mode in a snapshot.

**Fix.** `mount/shared_access.cc` repeats the kernel's check in those three cases. Resolving mount points in GETATTR was rejected, because `ls -l` of
the homes would contact every server. So was a retry through `ESTALE`, because two callers can both pass the placeholder. The client cannot learn the
last mode of a deleted file, so only its owner can open it.

The placeholder also refused an owner's first `open(O_CREAT)`. A first fix answered that lookup with `ESTALE`, but the independent test of the fixes
showed that `mkdir` does not retry. GETATTR now resolves the mount point unless its caller is in `stat`.

**Cost.** On a shared mount, names in a volume root that is not searchable by everybody are not cached, and an open in a snapshot reads the attributes
of the current ancestors. Not measured.

**Test.** `test_shared_mount_modes.py`.
