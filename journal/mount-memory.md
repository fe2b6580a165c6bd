# A mount's memory after a walk over millions of files

**Problem.** The kernel keeps every inode that a listing or lookup gave it until memory runs short, and the daemon needs a node for each.

| Option | Verdict |
|---|---|
| Smaller nodes | Still linear: the aim allows 100 bytes a file, and `struct stat` alone has 144 |
| `notify_inval_entry` for old names | Not built. It detaches whatever is mounted on the name, and breaks `getcwd` in a directory |
| **Above 150,000 nodes, list entries without nodes** | Works on every kernel, but a walk that calls `stat` still creates them |
| **`FUSE_NOTIFY_PRUNE` for the least recently looked up** | Drops only unused entries. Needs Linux 6.18 |

`find -size +100` over 2 million files on Linux 7.3, with the default cache of 256 MiB. One run each, at load averages of 60 to 170, so the times mean little.
The two changes were not measured apart, and no test covers them.

| | Peak resident memory | Time |
|---|--:|--:|
| Before | 1,890 MiB | 188 s |
| After | 424 MiB | 214 s |
