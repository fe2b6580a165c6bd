# The baseline

The tag `baseline` is commit a979bb903f9275e1dfc97584a954c4c5b9f073c9: the first on which the main job runs end to end.
All later speed is measured against it.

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
