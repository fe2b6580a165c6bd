"""Drops the packets between one node of a local cell and others. Needs `client_network`."""

import contextlib
import subprocess

from support.mount import run_program

NODE_GROUP_ID = 7000


class NodeFirewall:
    """Restarts `node` under a group ID by which the firewall knows its connections."""

    def __init__(self, cell, node):
        self.cell = cell
        run_program("nft", "-f", "-", input=f"""
            table ip node {{
                chain output {{
                    type filter hook output priority 0
                    ct state new meta skgid {NODE_GROUP_ID} ct mark set {NODE_GROUP_ID}
                }}
                chain input {{ type filter hook input priority 0; }}
            }}
        """)
        cell.stop_supervisor(node)
        with cell.start_command("cluster", "start", cell.directory, node, group=NODE_GROUP_ID,
                                stdout=subprocess.DEVNULL) as start:
            assert start.wait() == 0

    @contextlib.contextmanager
    def drop_packets(self, *peers, min_bytes=0):
        """Affects the connections that the node opens to `peers`."""
        ports = ", ".join(str(self.cell.get_address(peer)[1]) for peer in peers)
        run_program("nft", "-f", "-", input="".join(
            f"add rule ip node input ct mark {NODE_GROUP_ID} tcp {side} {{ {ports} }} "
            f"meta length >= {min_bytes} drop\n"
            for side in ("sport", "dport")))
        try:
            yield
        finally:
            run_program("nft", "flush", "chain", "ip", "node", "input")
