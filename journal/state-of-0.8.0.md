# What 0.8.0 left out, and where to continue

[Performance](../docs/internals/performance.md) has the figures of commit de40f747, whose code is that of the release.

## Two gains that do not ship

| Change | Gain | Why not |
|---|---|---|
| [The server's own TLS handshake](server-handshake.md) | A quarter of a connection's cost, and half of the wait in `mass_start` | It is protocol code of our own that runs before authentication, and the storms missed their target with it too |
| [Larger savings for steady users](overload-tails.md) | `many_heavy_users`' mutations had 28 and 11 ms instead of 70 and 83 | `mass_start`'s reads had 250 and 13 instead of 63 and 8.4, and it never ran with `campus_night` |

The second is the next thing to try. Its cost probably comes from users who arrive during an overload and get savings that they have not earned.

## Doubts

- **The gate's order by usage may have made `many_heavy_users` worse.** Five later runs had 46 to 205 ms, against 21 to 114 in earlier series without it. Its own alternating series had 25, 16, 16 against 17, 17, 18. We kept it on that series alone.
- **`night_capacity` is no higher than with 5ce6782.** On a Xeon, 0.8.0 met 20 ms at 82,500 a second and 5ce6782 did not, but 5ce6782 was better at 90,000 and 97,500. Each is one run.
- The new call limit was suspected of halving the heavy user's rate with standbys. That user completed 41,000 to 45,000 calls a second, against 26,000 and 32,000 in single runs of 0.7.0, which did not alternate with them.

## The old reproductions

With 0.7.0, 311 of the 321 scripts for the mount, recovery, jobs, storage, backup and access pass as they are. The others:

| Scripts | Result |
|---|---|
| Three for Linux 6.1, and two with appends of over 256 buffers | They use what 0.5.0 withdrew: shared mappings on that kernel, and the atomicity of such appends. Two of the three crash instead of reporting the error, which we did not trace |
| `old_size_in_outage.py` | Still fails: a cut-off mount's `sendfile` sees the former end of a file. FUSE gives the daemon no way to refuse it |
| The Samba recipe | Passes with the recipe of 5ce6782, whose page has moved |
| Sharing a directory; access after a rollback; backup after a repair | They pass in adapted copies, which an independent tester found as strict. The copies use `cellfs share`, accept the refusal of the rollback, and wait for a checkpoint |
