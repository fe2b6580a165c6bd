"""A client machine in its own network namespace, whose link to a local cell can drop packets."""

import contextlib
import fcntl
import os
import select
import struct
import subprocess
import threading
import time
from collections import deque

import pytest

from support.mount import call_libc, run_program

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TAP_NO_PI = 0x1002


@contextlib.contextmanager
def enter_new_namespace():
    """Moves this thread, and so the processes that it starts. Yields the old namespace's path."""
    with open("/proc/thread-self/ns/net", "rb") as previous_namespace:
        try:
            call_libc("unshare", CLONE_NEWNET)
        except PermissionError:
            pytest.skip("requires root")
        try:
            yield f"/proc/{os.getpid()}/fd/{previous_namespace.fileno()}"
        finally:
            call_libc("setns", previous_namespace.fileno(), CLONE_NEWNET)


@contextlib.contextmanager
def create_delayed_link(round_trip_s):
    """Connects the new devices `eth0` and `client`, because not every kernel has netem."""
    is_stopped = threading.Event()

    def forward_frames(peers):
        frames = deque()
        while not is_stopped.is_set():
            for device in select.select(list(peers), [], [], 0.002)[0]:
                frames.append(
                    (time.monotonic() + round_trip_s / 2, peers[device], device.read(65536)))
            while frames and frames[0][0] <= time.monotonic():
                _, device, frame = frames.popleft()
                with contextlib.suppress(OSError):  # The device is not up yet.
                    device.write(frame)

    with open("/dev/net/tun", "r+b", 0) as first, open("/dev/net/tun", "r+b", 0) as second:
        for device, name in ((first, b"eth0"), (second, b"client")):
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name, IFF_TAP_NO_PI))
        thread = threading.Thread(target=forward_frames, args=[{first: second, second: first}])
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()


class ClientNetwork:
    @contextlib.contextmanager
    def enter_client_machine(self, rate=None, round_trip_s=0):
        """Processes started in the block reach the cell's loopback addresses over the link.

        `rate`, such as "4mbit", limits each direction.
        """
        with enter_new_namespace() as cell_namespace, contextlib.ExitStack() as stack:
            if round_trip_s:
                stack.enter_context(create_delayed_link(round_trip_s))
            else:
                run_program("ip", "link", "add", "eth0", "type", "veth", "peer", "name", "client")
            run_program("sh", "-ec", f"""
                ip link set client netns {cell_namespace}
                ip link set eth0 up
                nsenter --net={cell_namespace} sh -ec '
                    ip link set client up
                    ip address add 198.18.0.1/24 dev client
                    sysctl net.ipv4.conf.client.route_localnet=1'
                ip address add 198.18.0.2/24 dev eth0
                sysctl net.ipv4.conf.eth0.route_localnet=1
                ip route add default via 198.18.0.1
            """)
            if rate:
                limit = f"root tbf rate {rate} burst 16kb latency 100ms"
                run_program("sh", "-ec", f"""
                    tc qdisc add dev eth0 {limit}
                    nsenter --net={cell_namespace} tc qdisc add dev client {limit}
                """)
            yield

    @contextlib.contextmanager
    def drop_packets(self):
        run_program("nft", "-f", "-", input="""
            table ip partition {
                chain input { type filter hook input priority 0; iif client drop; }
                chain output { type filter hook output priority 0; oif client drop; }
            }
        """)
        # A process that started later would close its inherited descriptors, and so wait for the
        # writes of the partitioned mount.
        with subprocess.Popen(["sh", "-c", "cat; nft delete table ip partition"],
                              stdin=subprocess.PIPE) as rule_remover:
            yield
        assert rule_remover.returncode == 0


@pytest.fixture
def client_network():
    """Runs the test in a private network namespace. Request it before starting the cell."""
    with enter_new_namespace():
        run_program("ip", "link", "set", "lo", "up")
        yield ClientNetwork()
