"""Each fault is a context manager of (testbed, host, generator), and lasts while it is open."""

import contextlib
import errno
import shutil
import signal
import tempfile
import time

from campaign.testbed import CLIENTS, HOSTS
from support.cell import wait_until


@contextlib.contextmanager
def override_setting(testbed, host, name, value):
    settings = testbed.disks[host].settings
    old_value = getattr(settings, name)
    setattr(settings, name, value)
    yield
    setattr(settings, name, old_value)


def list_links(sources, destinations):
    return [(source, destination) for source in sources for destination in destinations]


def list_cut_links(side):
    others = [host for host in HOSTS if host not in side]
    return list_links(side, others) + list_links(others, side)


@contextlib.contextmanager
def crash_server(testbed, host, generator):
    """The supervisor restarts it at once, while its leases still run."""
    testbed.signal_server(host, signal.SIGKILL)
    yield


@contextlib.contextmanager
def kill_node(testbed, host, generator):
    testbed.kill_processes(host)
    yield
    testbed.power_on(host)


@contextlib.contextmanager
def stop_server(testbed, host, generator):
    testbed.signal_server(host, signal.SIGSTOP)
    yield
    testbed.signal_server(host, signal.SIGCONT)


@contextlib.contextmanager
def cut_power(testbed, host, generator):
    """Peers get no connection reset until the node is back."""
    with isolate_host(testbed, host, generator), kill_node(testbed, host, generator):
        testbed.disks[host].lose_unsynced_changes(generator)
        testbed.clear_runtime_directory(host)
        yield


@contextlib.contextmanager
def cut_power_during_sync(testbed, host, generator):
    with override_setting(testbed, host, "sync_delay_us", 200_000):
        yield
        with cut_power(testbed, host, generator):
            pass


def isolate_host(testbed, host, generator):
    return testbed.network.drop_packets(list_cut_links([host]))


def split_network(testbed, host, generator):
    side = {host, *generator.sample(HOSTS, len(HOSTS) // 2 - 1)}
    return testbed.network.drop_packets(list_cut_links(side))


def cut_one_way(testbed, host, generator):
    sides = [[host], generator.sample(HOSTS, generator.randint(2, len(HOSTS)))]
    generator.shuffle(sides)
    return testbed.network.drop_packets(list_links(*sides))


def lose_packets(testbed, host, generator):
    return testbed.network.drop_packets(list_cut_links([host]), generator.choice([2, 10, 30]))


@contextlib.contextmanager
def drop_replies(testbed, host, generator):
    """The server executes calls, and its connections are reset before any reply arrives."""
    with testbed.network.drop_packets(list_links([host], CLIENTS)):
        yield
        testbed.network.reset_connections(list_links(CLIENTS, [host]))


def jump_clock(testbed, host, generator):
    offset_s = generator.choice([-1, 1]) * generator.choice([3, 30, 600, 7200])
    return override_setting(testbed, host, "clock_offset_s", offset_s)


@contextlib.contextmanager
def jump_clock_between_restarts(testbed, host, generator):
    """After a reboot, a server executes calls but withholds the replies. Its clock then jumps, and
    a crash makes the clients repeat those calls."""
    with cut_power(testbed, host, generator):
        pass
    time.sleep(0.4)  # Its first expiry of request IDs follows after 0.5 s.
    with override_setting(testbed, host, "clock_offset_s", 86_400):
        yield
    testbed.signal_server(host, signal.SIGKILL)


def slow_disk(testbed, host, generator):
    return override_setting(testbed, host, "sync_delay_us", generator.choice([30_000, 700_000]))


def stall_disk(testbed, host, generator):
    return override_setting(testbed, host, "is_stuck", 1)


@contextlib.contextmanager
def fill_disk(testbed, host, generator):
    testbed.disks[host].fill()
    yield
    assert testbed.disks[host].try_resize()


@contextlib.contextmanager
def fail_disk(testbed, host, generator):
    """An I/O error stops the partition, so the repair ends with a restart."""
    setting = generator.choice(["read_errno", "write_errno", "sync_errno"])
    with override_setting(testbed, host, setting, errno.EIO):
        yield
    with generator.choice([kill_node, cut_power])(testbed, host, generator):
        pass


@contextlib.contextmanager
def empty_disk(testbed, host, generator):
    with generator.choice([kill_node, cut_power])(testbed, host, generator):
        testbed.disks[host].replace_contents()
        yield


@contextlib.contextmanager
def roll_back_disk(testbed, host, generator, outage=kill_node):
    with tempfile.TemporaryDirectory(dir=testbed.directory) as image:
        with kill_node(testbed, host, generator):
            shutil.copytree(testbed.disks[host].path, image, dirs_exist_ok=True)
        yield
        with outage(testbed, host, generator):
            testbed.disks[host].replace_contents(image)


def roll_back_machine(testbed, host, generator):
    """Also loses the runtime directory, so the machine holds no evidence of the rollback."""
    return roll_back_disk(testbed, host, generator, cut_power)


@contextlib.contextmanager
def replace_member(testbed, host, generator):
    """Removes a location server from the member set, and adds it again with an empty disk."""
    def run_until_done(verb, *arguments):
        def try_command():
            result = testbed.run("location", verb, *arguments, status=None)
            # An earlier attempt with an unknown outcome may have removed it.
            return result.returncode == 0 or b"not a location member" in result.stderr

        wait_until(try_command, timeout_s=120, description=f"location {verb}")

    run_until_done("remove", host)
    with empty_disk(testbed, host, generator):
        yield
    run_until_done("add", host, "{}:{}".format(*testbed.get_address(host)))


# A mount reports ETIMEDOUT if the error follows an attempt whose outcome is unknown.
ERRNOS_BY_FAULT = {fail_disk: [errno.EIO, errno.ETIMEDOUT],
                   fill_disk: [errno.ENOSPC, errno.ETIMEDOUT]}
NETWORK_FAULTS = [isolate_host, split_network, cut_one_way, lose_packets]
CLIENT_FAULTS = [*NETWORK_FAULTS, jump_clock]
CRASH_FAULTS = [crash_server, kill_node, cut_power, cut_power_during_sync]
SERVER_FAULTS = [*CLIENT_FAULTS, *CRASH_FAULTS, stop_server, drop_replies, slow_disk, stall_disk,
                 fill_disk, fail_disk]
DATA_LOSS_FAULTS = [empty_disk, roll_back_disk]
