# The main job and a zone's power cut, between machines

## Questions

One machine has no real network queue, and its servers share one disk. So these need separate machines:

1. Does the main job with standbys keep other users' p99 within 1.5 times that of the same run without the heavy user, or within 20 ms?
   [Earlier runs](separate-machines.md) missed that, but their controls were overloaded themselves.
2. With two zones a few milliseconds apart, at peak load, does any operation fail or any write get lost when one zone loses its power, and when a server is destroyed later?
   Does protection return with no command?
3. Does a rebuild get faster when more servers' disks share it?
