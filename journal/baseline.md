# The baseline

The baseline is commit e5b6920f24fb2edfd130ae3cf4bcaa7bfed39421, from when the main job first ran end to end.
All later speed is measured against it. The first choice was a979bb9, three commits earlier, which does not compile.

These first figures were taken a few commits earlier (cf93670), one run each, on a 32-vCPU machine that
was compiling at the same time, with `file-0` on 4 CPUs. The rate scales were picked, not searched.

| Run | Violations | Goodput per s | p99 of `interactive`, read / mutation |
|---|---|---|---|
| `campus_night.toml`, rate scale 0.15 | 0 in 2.5 million results | 52,347 | 10.5 / 68.6 ms |
| `campus_night.toml`, rate scale 1 | 0, but invalid: the generator offered 17% of `batch` | | |
| `night_capacity.toml`, rate scale 0.2 | 0 | 30,000 | 3.4 / 13.3 ms |

`cellfs cluster up` took 0.43 s for four file servers and five location servers.

The baseline is not a naive version. The transport and the store were designed for the roofline from
their first commit, so some of the largest gains precede it; their entries compare against the
alternatives directly.

## Against commit c399b61

Three alternating runs on an otherwise idle machine. Each commit ran its own load generator.

| Figure | Baseline | c399b61 |
|---|---|---|
| `peer_mix.toml`, 110,000 offered: goodput | 104,859; 89,488; 97,793 | 109,685; 109,769; 109,883 |
| Its read p99, ms | 81; 178; 116 | 15.1; 14.5; 10.6 |
| Its mutation p99, ms | 84; 174; 119 | 17.7; 17.2; 13.7 |
| `night_capacity.toml`, 55,000 offered: goodput | 54,778; 54,852; 54,873 | 54,954; 54,946; 54,953 |
| Its read p99, ms | 7.7; 7.0; 5.4 | 5.2; 4.7; 3.4 |
| Its mutation p99, ms | 19.7; 18.7; 16.3 | 9.5; 8.8; 6.7 |
| One stream, read, MiB/s | 800; 821; 872 | 816; 1,027; 1,047 |
| One stream, write, MiB/s | 905; 713; 832 | 824; 1,043; 1,116 |

The gain is in the tail. The ranges for streams overlap.

## After the work on the tail

Commit 8a8302f (`tail-latency.md`) against the baseline, in three alternating runs. Each used its own load generator. The
host was contended during the second run of both.

| Figure | Baseline | 8a8302f |
|---|---|---|
| `peer_mix.toml` at 130,000, goodput | 47,274; 23,675; 63,836 | 129,962; 91,575; 129,956 |
| `night_capacity.toml` at 72,000, mutation p99 in ms | 215; 786; 4,915 | 5.3; 11.1; 4.7 |
| `campus_night.toml`, `interactive`, read p99 in ms | 43; 2,294; 67 | 2.8; 35; 2.4 |
| The same, mutation p99 | 77; 2,294; 89 | 7.7; 54; 6.8 |
