#!/usr/bin/env python3
"""Prints goodput and p99 against offered load, as the CSV that load_curve.gnuplot draws."""

import argparse

from load_runs import load_workload, run_at_rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=("peer_mix", "night_capacity"))
    parser.add_argument("rates", type=int, nargs="+", help="offered calls per second")
    options = parser.parse_args()
    print("offered_per_s,goodput_per_s,read_p99_ms,mutation_p99_ms")
    for rate in options.rates:
        result = run_at_rate(load_workload(options.workload), rate)
        print(f"{rate},{result.get_goodput():.0f},{result.get_p99_ms('read'):.1f},"
              f"{result.get_p99_ms('mutation'):.1f}", flush=True)


if __name__ == "__main__":
    main()
