"""Clients reach a cell by its host name while DNS servers are silent or slow."""

import contextlib
import functools
import os
import select
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.client_network import CLONE_NEWNET
from support.deployment import initialize_cell, run_nodes
from support.mount import call_libc, run_program

CLONE_NEWNS = 0x20000
CELL_HOST = "cell.test"
FIRST_SERVER, SECOND_SERVER = "127.0.0.11", "127.0.0.12"

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")


def run_in_private_namespaces(test):
    """The test gets its own thread, whose network and mount namespaces end with it."""
    def enter_and_run(**fixtures):
        call_libc("unshare", CLONE_NEWNS | CLONE_NEWNET)
        run_program("mount", "--make-rprivate", "/")
        run_program("ip", "link", "set", "lo", "up")
        test(**fixtures)

    @functools.wraps(test)
    def run_test(**fixtures):
        with ThreadPoolExecutor(1) as executor:
            executor.submit(enter_and_run, **fixtures).result()

    return run_test


def build_answer(query):
    """Every name has the address 127.0.0.1, and no IPv6 address."""
    question = query[12:query.index(b"\0", 12) + 5]
    is_ipv4 = question[-4:-2] == b"\0\1"
    record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\1" if is_ipv4 else b""
    return query[:2] + b"\x85\x80\0\1\0" + bytes([is_ipv4]) + bytes(4) + question + record


@contextlib.contextmanager
def run_dns_servers(delays_s):
    """Serves each address in delays_s, which the caller may change. A delay of None is silence."""
    is_stopped = threading.Event()

    def answer_queries(servers):
        answers = []
        while not is_stopped.is_set():
            for server in select.select(servers, [], [], 0.01)[0]:
                query, peer = server.recvfrom(512)
                if (delay_s := delays_s[server.getsockname()[0]]) is not None:
                    answers.append((time.monotonic() + delay_s, server, build_answer(query), peer))
            for entry in [entry for entry in answers if entry[0] <= time.monotonic()]:
                answers.remove(entry)
                entry[1].sendto(*entry[2:])

    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in delays_s]
        for server, address in zip(servers, delays_s, strict=True):
            server.bind((address, 53))
        stack.enter_context(ThreadPoolExecutor(1)).submit(answer_queries, servers)
        stack.callback(is_stopped.set)
        yield


def mount_etc_file(directory, name, text):
    (directory / name).write_text(text)
    run_program("mount", "--bind", directory / name, f"/etc/{name}")


@contextlib.contextmanager
def run_named_cell(directory, delays_s, resolver_options=""):
    """The nodes find CELL_HOST in /etc/hosts. Programs that start in the block must ask DNS."""
    servers = "".join(f"nameserver {address}\n" for address in delays_s)
    mount_etc_file(directory, "resolv.conf", servers + resolver_options)
    mount_etc_file(directory, "nsswitch.conf", "passwd: files\ngroup: files\nhosts: files dns\n")
    mount_etc_file(directory, "hosts", f"127.0.0.1 {CELL_HOST}\n")
    cell = initialize_cell(directory / "cell", ("location-0", "file-0"), CELL_HOST)
    with run_dns_servers(delays_s), run_nodes(cell, "--new-cell"):
        cell.write_file("root.cell:/file", b"contents")
        call_libc("unshare", CLONE_NEWNS)
        run_program("mount", "--bind", "/dev/null", "/etc/hosts")
        yield cell


@pytest.mark.parametrize(("delays_s", "resolver_options"), [
    pytest.param({FIRST_SERVER: None, SECOND_SERVER: 0}, "", id="first_server_is_silent"),
    pytest.param({FIRST_SERVER: 7}, "options timeout:20\n", id="only_server_is_slow"),
])
@run_in_private_namespaces
def test_command_connects_despite_slow_dns(tmp_path, delays_s, resolver_options):
    with run_named_cell(tmp_path, delays_s, resolver_options) as cell:
        result = cell.run("file", "get", "root.cell:/file", "-", "--timeout", 60)
        assert result.stdout == b"contents"


@run_in_private_namespaces
def test_mount_reconnects_without_dns(tmp_path):
    delays_s: dict[str, int | None] = {FIRST_SERVER: 0}
    path = tmp_path / "mount"
    path.mkdir()
    with run_named_cell(tmp_path, delays_s) as cell, cell.start_command(
            "mount", path, "--foreground", "--volume", "root.cell") as daemon:
        try:
            wait_until(path.is_mount)
            assert (path / "file").read_bytes() == b"contents"
            delays_s[FIRST_SERVER] = None
            os.kill(cell.get_pid("file-0"), signal.SIGKILL)  # Its supervisor restarts it.
            run_program("timeout", "--signal=KILL", 60, "mkdir", path / "directory")
        finally:
            delays_s[FIRST_SERVER] = 0
            daemon.terminate()
