"""A client machine in its own network namespace, whose link to a local cell can drop packets."""

import contextlib
import os

import pytest

from support.mount import call_libc, run_program

CLONE_NEWNET = 0x40000000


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


class ClientNetwork:
    @contextlib.contextmanager
    def enter_client_machine(self):
        """Processes started in the block reach the cell's loopback addresses over the link."""
        with enter_new_namespace() as cell_namespace:
            run_program("sh", "-ec", f"""
                ip link add eth0 up type veth peer name client netns {cell_namespace}
                nsenter --net={cell_namespace} sh -ec '
                    ip link set client up
                    ip address add 198.18.0.1/24 dev client
                    sysctl net.ipv4.conf.client.route_localnet=1'
                ip address add 198.18.0.2/24 dev eth0
                sysctl net.ipv4.conf.eth0.route_localnet=1
                ip route add default via 198.18.0.1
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
        try:
            yield
        finally:
            run_program("nft", "delete table ip partition")


@pytest.fixture
def client_network():
    """Runs the test in a private network namespace. Request it before starting the cell."""
    with enter_new_namespace():
        run_program("ip", "link", "set", "lo", "up")
        yield ClientNetwork()
