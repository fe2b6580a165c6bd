#!/usr/bin/python3
"""Adds a round-trip time to all TCP traffic in a benchmark's private network namespace.

It routes the packets through a TUN device, so it needs no netem. It prints "ready" and then runs
until the namespace is deleted. Requires root.
"""

import argparse
import errno
import fcntl
import os
import random
import select
import struct
import subprocess
import time
from collections import deque

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
MAX_PACKET_BYTES = 65535


def create_device(namespace: str) -> int:
    """Returns a descriptor that reads the namespace's outgoing packets and writes incoming ones."""
    device = f"delay{os.getpid()}"
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", device.encode(), IFF_TUN_NO_PI))
    subprocess.run(["ip", "link", "set", device, "netns", namespace], check=True)
    script = f"""
        sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.{device}.rp_filter=0 \
            net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.route_localnet=1
        ip link set {device} up mtu {MAX_PACKET_BYTES} txqueuelen 10000
        ip route add 127.0.0.0/8 dev {device} src 127.0.0.1 table 100
        for address in $(ip -4 -brief address show lo | grep -oP '[0-9.]+(?=/32)'); do
            ip route add $address dev {device} src $address table 100
        done
        ip rule add priority 10 iif lo ipproto tcp table 100
        ip rule add priority 20 table local
        ip rule delete priority 0
    """
    subprocess.run(["ip", "netns", "exec", namespace, "sh", "-ec", script], check=True)
    return descriptor


def forward_packets(descriptor: int, delay_s: float, mean_stall_s: float) -> None:
    """Polls while a packet is queued, because a timer's wake-up would add to delay_s."""
    packets: deque[tuple[float, bytes]] = deque()
    stall_end_time = 0.0
    while True:
        if select.select([descriptor], [], [], 0 if packets else None)[0]:
            if (now := time.monotonic()) > stall_end_time:
                stall_end_time = now + mean_stall_s * random.expovariate(1)
            packets.append((stall_end_time + delay_s, os.read(descriptor, MAX_PACKET_BYTES)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("namespace", help="a name from `ip netns`")
    parser.add_argument("round_trip_ms", type=float)
    parser.add_argument("--jitter-ms", type=float, default=0,
                        help="the mean that random stalls add to a round trip, as on a busy host")
    options = parser.parse_args()
    descriptor = create_device(options.namespace)
    print("ready", flush=True)
    try:
        forward_packets(descriptor, options.round_trip_ms / 2000, options.jitter_ms / 2000)
    except OSError as error:
        if error.errno != errno.EBADFD:
            raise


if __name__ == "__main__":
    main()
