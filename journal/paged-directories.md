# Paging through large directories

## Problem

A handle held the whole listing, and an offset was an index into it. With 2 million entries, the first took 1.7 s, and 8 handles added 1,570 MiB.
The limit for the first entry is one round trip with one page. The server lists by name, and the kernel's cookie has 63 bits. After `seekdir`,
each entry that has existed throughout must appear exactly once, even if the cookie's own entry is gone.

## Options

| Cookie | Why not |
|---|---|
| An index, with the first name of each page | Wrong after any change of that page |
| The same, with a hash of the name | Wrong if that entry is removed, which is what `rm` does |
| An index, with 4 bytes of hash for each entry read | Exact, but 20 MB for each handle at 5 million |
| A prefix of the name | Pairs such as `HASH.jpg` and `HASH.json` need memory for each pair |
| The bits at which a page's names differ | It keeps name order, but a later name has no valid key |
| Names in a temporary file | Disk I/O on the mount's loop, and names outside the encrypted cache |
| **A fixed range of names, and a hash within it** | Chosen. The order depends on no other entry, so no change can disturb it. It costs one name for 1,024 entries |

None but the last was built. It gives up name order, on which the prefetching of neighboring files and statuses relies, and it needs 64-bit offsets.
So a stream keeps the beginning of its listing as before, while all streams together stay within a quarter of the memory cache's size, and caches it if that is the whole directory.
A cached listing takes the same path as before, without a copy.

The beginning grows by 65,536 entries at once after the first 1,024. With small steps, a program that writes `thumb_NAME` for each `NAME` would meet its own output for ever, even in a small directory.

`volume list` prints 4,000 entries at a time, and asks the file servers only about those.

## Results

With 5 million entries on tmpfs and a change before each of 8 listings, the first entry took 7 to 22 ms, and the 8 open handles added 2 MiB. That is one run on busy CPUs, with a warm server.

## What stands in the way

Directories beyond the budget are no longer cached by listing them, so each listing asks the server. The search for a moved directory's new name, and the `file` commands, still list whole directories.
