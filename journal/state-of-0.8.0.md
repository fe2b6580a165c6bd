# What 0.8.0 left out, and where to continue

[Performance](../docs/internals/performance.md) has the figures of commit de40f747, whose code is that of the release.

## Two gains that do not ship

| Change | Gain | Why not |
|---|---|---|
| [The server's own TLS handshake](server-handshake.md) | A quarter of a connection's cost, and half of the wait in `mass_start` | It is protocol code of our own that runs before authentication, and the storms missed their target with it too |
| [Larger savings for steady users](overload-tails.md) | `many_heavy_users`' mutations had 28 and 11 ms instead of 70 and 83 | `mass_start`'s reads had 250 and 13 instead of 63 and 8.4, and it never ran with `campus_night` |

The second is the next thing to try. Its cost probably comes from users who arrive during an overload and get savings that they have not earned.

## A regression in `many_heavy_users`

Five alternating runs on a quiet EPYC, whose vCPUs waited under 2 s in each. Figures are the p99 of mutations in ms.

| | All ordinary users | Their worst second | The four real mounts |
|---|---|---|---|
| 0.7.0 | 23, 21, 38, 45, 36 | 98, 75, 135, 135, 89 | **266**, 11, 13, 15, **496** |
| 0.8.0 | **103, 76, 78, 34, 92** | 328, 205, 221, 199, 295 | 13, 10, 10, 15, 9 |

So the p99 has doubled, and the mounts' spikes are gone. We infer that the gate's order by usage causes both, since it favors the lightest users over those who need most of a share.
The new call limit is the other candidate, and we did not separate them. We had kept that order on a series of three, with 25, 16 and 16 against 17, 17 and 18, although its worst seconds already pointed this way.
The larger savings were measured on top of that order, and undid the loss in two quiet runs.

## Doubts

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
