"""Hosts in network namespaces, joined by a router that drops packets on request.

The router is the caller's own namespace, which must be private. It reaches every host unfiltered.
"""

import contextlib
import itertools
import subprocess
import time


def run_script(script):
    subprocess.run(["sh", "-ec", script], check=True)


class Network:
    def __init__(self):
        self.addresses = {}
        self.table_numbers = itertools.count()
        run_script("""
            mount -t tmpfs run /run
            ip link set lo up
            sysctl -q net.ipv4.ip_forward=1
        """)

    def add_host(self, name):
        subnet = f"198.18.{len(self.addresses)}"
        self.addresses[name] = f"{subnet}.2"
        run_script(f"""
            ip netns add {name}
            ip link add {name} up type veth peer name eth0 netns {name}
            ip address add {subnet}.1/24 dev {name}
            printf '%s\\n' 'address add {subnet}.2/24 dev eth0' 'link set lo up' \
                'link set eth0 up' 'route add default via {subnet}.1' | ip -netns {name} -batch -
        """)

    def drop_packets(self, links, percent=100):
        return self.apply_rule(links, f"numgen random mod 100 <= {percent - 1} drop")

    def reset_connections(self, links):
        """Resets the connections on which a source sends within one second."""
        with self.apply_rule(links, "meta l4proto tcp reject with tcp reset"):
            time.sleep(1)

    def limit_rate(self, links, kilobytes_per_s):
        return self.apply_rule(links, f"limit rate over {kilobytes_per_s} kbytes/second drop")

    @contextlib.contextmanager
    def apply_rule(self, links, statement):
        """`links` holds (source host, destination host) pairs."""
        table = f"ip fault{next(self.table_numbers)}"
        pairs = ", ".join(f"{self.addresses[source]} . {self.addresses[destination]}"
                          for source, destination in links)
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""
            table {table} {{
                chain forward {{
                    type filter hook forward priority 0
                    ip saddr . ip daddr {{ {pairs} }} {statement}
                }}
            }}
        """)
        try:
            yield
        finally:
            run_script(f"nft delete table {table}")
