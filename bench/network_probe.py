#!/usr/bin/env python3
"""Times bare TCP round trips during a load run, to separate the network's delay from the cell's.

Run `serve` on each file server and `measure` on each client machine, then `report` on the outputs.
"""

import argparse
import asyncio
import collections
import contextlib
import fileinput
import random
import statistics
import time

MESSAGE_BYTES = 128


async def echo_messages(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
        while True:
            writer.write(await reader.readexactly(MESSAGE_BYTES))
            await writer.drain()


async def serve_echo(port: int) -> None:
    server = await asyncio.start_server(echo_messages, port=port)
    await server.serve_forever()


async def probe_host(host: str, port: int, rate_per_s: float) -> None:
    """Prints the host, the Unix time and the milliseconds of each round trip."""
    while True:
        with contextlib.suppress(OSError, EOFError):
            reader, writer = await asyncio.open_connection(host, port)
            with contextlib.closing(writer):
                while True:
                    await asyncio.sleep(random.expovariate(rate_per_s))
                    send_time = time.monotonic()
                    writer.write(bytes(MESSAGE_BYTES))
                    await reader.readexactly(MESSAGE_BYTES)
                    duration_ms = (time.monotonic() - send_time) * 1000
                    print(f"{host} {time.time():.1f} {duration_ms:.2f}", flush=True)
        await asyncio.sleep(1)


async def probe_hosts(hosts: list[str], port: int, rate_per_s: float) -> None:
    await asyncio.gather(*(probe_host(host, port, rate_per_s) for host in hosts))


def print_report(paths: list[str], start_time: float, end_time: float) -> None:
    durations_by_host = collections.defaultdict(list)
    for host, reply_time, duration_ms in map(str.split, fileinput.input(paths)):
        if start_time <= float(reply_time) < end_time:
            durations_by_host[host].append(float(duration_ms))
    print("host count p50_ms p99_ms")
    for host, durations in sorted(durations_by_host.items()):
        percentiles = statistics.quantiles(durations, n=100, method="inclusive")
        print(f"{host} {len(durations)} {percentiles[49]:.1f} {percentiles[98]:.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7199)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("serve", help="echo until killed")
    measure = commands.add_parser("measure", help="print round trips until killed")
    measure.add_argument("hosts", nargs="+")
    measure.add_argument("--rate", type=float, default=2, help="per second and host")
    report = commands.add_parser("report", help="summarize the outputs of measure")
    report.add_argument("paths", nargs="+")
    report.add_argument("--start-time", type=float, default=0, help="Unix time")
    report.add_argument("--end-time", type=float, default=time.time(), help="Unix time")
    arguments = parser.parse_args()
    if arguments.command == "serve":
        asyncio.run(serve_echo(arguments.port))
    elif arguments.command == "measure":
        asyncio.run(probe_hosts(arguments.hosts, arguments.port, arguments.rate))
    else:
        print_report(arguments.paths, arguments.start_time, arguments.end_time)


if __name__ == "__main__":
    main()
