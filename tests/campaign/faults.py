"""Each fault is a context manager of (testbed, host, generator), and lasts while it is open."""

import contextlib
import errno
import functools
import json
import shutil
import signal
import tempfile
import time

from campaign.mount import Mount
from campaign.testbed import CLIENTS, FILE_SERVERS, HOSTS, SERVERS, ZONES, ZONES_BY_NODE
from support.cell import wait_until

LEASE_S = 5
REBUILD_TIMEOUT_S = 45  # It starts within 15 s, and the volumes are small.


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
def stop_node(testbed, host, generator):
    testbed.signal_processes(host, signal.SIGSTOP)
    yield
    testbed.signal_processes(host, signal.SIGCONT)


@contextlib.contextmanager
def stop_mounts(testbed, host, generator):
    """Freezes the daemons that actors' constructors started, but not their watchdogs."""
    for daemon in testbed.mount_daemons[host]:
        daemon.send_signal(signal.SIGSTOP)
    yield
    for daemon in testbed.mount_daemons[host]:
        daemon.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def restart_server(testbed, host, generator):
    """The operator's command. Other faults may keep it from reaching the node."""
    with testbed.start_on_host(generator.choice(CLIENTS), "server", "restart", host):
        yield


@contextlib.contextmanager
def restart_all_servers(testbed, host, generator):
    """Other faults make the command stop early."""
    with testbed.start_on_host(host, "server", "restart", "--all", "--timeout", 20):
        yield


@contextlib.contextmanager
def shut_down_node(testbed, host, generator):
    """A planned stop, and sometimes a reboot."""
    testbed.supervisors[host].terminate()
    testbed.supervisors.pop(host).wait()
    if generator.random() < 0.3:
        testbed.clear_runtime_directory(host)
    yield
    testbed.power_on(host)


@contextlib.contextmanager
def end_supervisor(testbed, host, generator):
    """Whatever still runs at the end is killed, as by systemd after its timeout."""
    testbed.supervisors[host].send_signal(generator.choice([signal.SIGTERM] * 3 + [signal.SIGKILL]))
    yield
    with kill_node(testbed, host, generator):
        pass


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


@contextlib.contextmanager
def cut_power_at_directory_change(testbed, host, generator):
    """Aims at the steps of a start, a checkpoint or a cleaning, which a random time rarely hits."""
    settings = testbed.disks[host].settings
    settings.stall_countdown = generator.randint(1, generator.choice([3, 10, 30]))
    if generator.random() < 0.5:
        testbed.signal_server(host, generator.choice([signal.SIGKILL, signal.SIGTERM]))
    yield
    with cut_power(testbed, host, generator):
        settings.stall_countdown = settings.is_stuck = 0


def isolate_host(testbed, host, generator):
    return testbed.network.drop_packets(list_cut_links([host]))


def isolate_zone(testbed, host, generator):
    """Sometimes one client is in that zone."""
    side = ZONES[ZONES_BY_NODE[host]] + generator.choice([[], CLIENTS[1:2]])
    return testbed.network.drop_packets(list_cut_links(side))


def isolate_from_servers(testbed, host, generator):
    """One client still reaches the host, while the others follow its volumes' standbys."""
    others = [other for other in [*SERVERS, *CLIENTS[1:]] if other != host]
    return testbed.network.drop_packets(list_links([host], others) + list_links(others, [host]))


def isolate_with_client(testbed, host, generator):
    """That client cannot learn of a failover."""
    return testbed.network.drop_packets(list_cut_links([host, CLIENTS[1]]))


def split_network(testbed, host, generator):
    side = {host, *generator.sample(HOSTS, len(HOSTS) // 2 - 1)}
    return testbed.network.drop_packets(list_cut_links(side))


def cut_one_way(testbed, host, generator):
    sides = [[host], generator.sample(HOSTS, generator.randint(2, len(HOSTS)))]
    generator.shuffle(sides)
    return testbed.network.drop_packets(list_links(*sides))


def lose_packets(testbed, host, generator):
    return testbed.network.drop_packets(list_cut_links([host]), generator.choice([2, 10, 30]))


def throttle_link(testbed, host, generator):
    return testbed.network.limit_rate(list_cut_links([host]), generator.choice([10, 100, 1000]))


@contextlib.contextmanager
def reset_connections(testbed, host, generator):
    testbed.network.reset_connections(list_cut_links([host]))
    yield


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
    if host in FILE_SERVERS:
        time.sleep(1)  # It must have noticed by then: it measures its free space every 100 ms.


def fail_disk_calls(testbed, host, generator):
    setting = generator.choice(["read_errno", "write_errno", "sync_errno"])
    return override_setting(testbed, host, setting, errno.EIO)


@contextlib.contextmanager
def fail_some_disk_calls(testbed, host, generator):
    with (override_setting(testbed, host, "error_period", generator.randint(2, 40)),
          fail_disk_calls(testbed, host, generator)):
        yield


@contextlib.contextmanager
def fail_disk(testbed, host, generator, failure=fail_disk_calls):
    """An I/O error stops the partition, so the repair ends with a restart."""
    with failure(testbed, host, generator):
        yield
    with generator.choice([kill_node, cut_power])(testbed, host, generator):
        pass


@contextlib.contextmanager
def fail_disk_intermittently(testbed, host, generator):
    """Most calls succeed, so a start gets partway before it meets an error."""
    with fail_disk(testbed, host, generator, fail_some_disk_calls):
        if generator.random() < 0.7:
            testbed.signal_server(host, signal.SIGKILL)
        yield


@contextlib.contextmanager
def start_on_full_disk(testbed, host, generator):
    with fill_disk(testbed, host, generator), crash_server(testbed, host, generator):
        yield


@contextlib.contextmanager
def corrupt_disk(testbed, host, generator):
    with kill_node(testbed, host, generator):
        testbed.disks[host].corrupt_byte(generator)
        yield


@contextlib.contextmanager
def empty_disk(testbed, host, generator):
    with generator.choice([kill_node, cut_power])(testbed, host, generator):
        testbed.disks[host].replace_contents()
        if host in FILE_SERVERS:
            assert testbed.start_program(host, "cellfs-fileserver", "--initialize", "--config",
                                         testbed.get_node_config_path(host)).wait() == 0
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
def lose_protected_disk(testbed, host, generator):
    """Empties or rolls back the disk of a rebooting machine, unless the database says that it has
    the only current copy of a volume with a standby."""
    with tempfile.TemporaryDirectory(dir=testbed.directory) as image:
        testbed.stop_server(host)
        shutil.copytree(testbed.disks[host].path, image, dirs_exist_ok=True)
        testbed.resume_node(host)
        yield
        with cut_power(testbed, host, generator):
            listing = testbed.run("volume", "list", "--json", status=None)
            if listing.returncode == 0 and not listing.stderr and not any(
                    volume["server"] == host and volume["standby_state"] == "out_of_sync"
                    for volume in json.loads(listing.stdout)):
                testbed.disks[host].replace_contents(generator.choice([image, image, None]))
                assert testbed.start_program(host, "cellfs-fileserver", "--initialize", "--config",
                                             testbed.get_node_config_path(host)).wait() == 0


def query_majority(testbed, *arguments):
    def try_query():
        result = testbed.run(*arguments, "--json", status=None)
        return result.returncode == 0 and not result.stderr and result

    return json.loads(wait_until(try_query, description=arguments).stdout)


def has_two_copies_without(testbed, host):
    """Whether the database says so of every volume."""
    def has_copy(name):
        volume = query_majority(testbed, "volume", "show", name)
        return not volume["standby"] or host in (volume["server"], volume["standby"]["server"])

    return (not any(has_copy(volume["name"])
                    for volume in query_majority(testbed, "volume", "list", "--server", host))
            and all(volume["standby_state"] == "in_sync"
                    for volume in query_majority(testbed, "volume", "list")))


@contextlib.contextmanager
def destroy_server(testbed, host, generator):
    """Cuts the power until no volume has its only current copy on `host`, and then erases its disk.
    The block starts when the other servers have rebuilt their copies."""
    while True:
        with cut_power(testbed, host, generator):
            if all(volume["standby_state"] == "in_sync" or volume["server"] != host
                   for volume in query_majority(testbed, "volume", "list")):
                testbed.disks[host].replace_contents()
                wait_until(lambda: has_two_copies_without(testbed, host), REBUILD_TIMEOUT_S,
                           f"the rebuild of the copies on {host}", interval_s=0.2)
                print(f"{time.strftime('%T')} rebuilt the copies on {host}\n", end="", flush=True)
                yield
                assert testbed.start_program(host, "cellfs-fileserver", "--initialize", "--config",
                                             testbed.get_node_config_path(host)).wait() == 0
                return
        wait_until(lambda: all(volume["standby_state"] == "in_sync"
                               for volume in query_majority(testbed, "volume", "list")))


@contextlib.contextmanager
def destroy_two_servers(testbed, host, generator):
    """Some volumes survive the second loss only if the rebuild after the first was complete."""
    second_host = generator.choice([node for node in FILE_SERVERS if node != host])
    with destroy_server(testbed, host, generator), destroy_server(testbed, second_host, generator):
        yield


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


@contextlib.contextmanager
def restore_volume(testbed, host, generator):
    """Loses a disk after a backup and a later write. The volume must not answer without that write
    until an operator has restored it. Then no mount may answer with it."""
    run_command = functools.partial(testbed.run_until_success, CLIENTS[0])
    volume, saved_text = f"ready.{host}", str(generator.random())
    repository_options = ["--repository", testbed.directory.parent / "repository-restores"]
    mount = Mount(testbed, CLIENTS[2], volume)
    mount.start()
    (mount.path / "file").write_text(saved_text)
    run_command("backup", "run", "--volume", volume, *repository_options)
    recoveries = [["backup", "restore", volume, *repository_options]]
    with roll_back_disk(testbed, host, generator):
        (mount.path / "file").write_text("lost")
        yield
    if generator.random() < 0.5:
        recoveries.append(["volume", "accept-loss", volume])
    else:
        with empty_disk(testbed, host, generator):
            pass
    assert testbed.run("file", "get", f"{volume}:/file", "-", status=None).returncode != 0
    run_command(*generator.choice(recoveries))
    assert (mount.path / "file").read_text() == saved_text


@contextlib.contextmanager
def promote_copy(testbed, host, generator):
    """Retires the disk of a server that is down, and promotes a copy of one of its volumes. When
    the server returns with that disk, no mount may see its unreleased write."""
    run_command = functools.partial(testbed.run_until_success, CLIENTS[0])

    def wait_for_store(predicate):
        def list_stores():
            rows = json.loads(run_command("partition", "list", host, "--json").stdout)
            return [row["store"] for row in rows if predicate(row)]

        return wait_until(list_stores, timeout_s=200, description=f"a store of {host}")[0]

    def place_volume(server, *arguments):
        """The command fails if an attempt with an unknown outcome has succeeded."""
        def try_command():
            testbed.run_on_host(CLIENTS[0], "volume", *arguments)
            shown = testbed.run_on_host(CLIENTS[0], "volume", "show", volume, "--json")
            expected = {"server": server, "state": "online", "job": None}
            return shown.returncode == 0 and expected.items() <= json.loads(shown.stdout).items()

        wait_until(try_command, timeout_s=200, description=arguments)

    volume = f"promoted.{generator.getrandbits(32)}"
    successor = generator.choice([node for node in FILE_SERVERS if node != host])
    place_volume(host, "create", volume, "--server", host)
    run_command("volume", "add-replica", volume, successor)
    mount = Mount(testbed, CLIENTS[2], volume)
    mount.start()
    (mount.path / "file").write_text("released")
    run_command("volume", "release", volume)
    (mount.path / "file").write_text("lost")
    store = wait_for_store(lambda row: row["state"] == "online")
    with kill_node(testbed, host, generator):
        time.sleep(LEASE_S)
        run_command("partition", "retire", host, store, "--force")
        place_volume(successor, "promote", volume, successor)
        assert (mount.path / "file").read_text() == "released"
    yield
    wait_for_store(lambda row: "retired" in (row["problem"] or ""))
    testbed.run_until_success(CLIENTS[0], "file", "put", "-", f"{volume}:/file", stdin="continued")
    assert (mount.path / "file").read_text() == "continued"
    with empty_disk(testbed, host, generator):
        pass


# A mount reports ETIMEDOUT if the error follows an attempt whose outcome is unknown.
ERROR_KINDS_BY_FAULT = {
    **dict.fromkeys([fail_disk, fail_disk_intermittently, corrupt_disk],
                    ["EIO", "ETIMEDOUT", "damaged_dump"]),
    **dict.fromkeys([fill_disk, start_on_full_disk], ["ENOSPC", "ETIMEDOUT"]),
}
NETWORK_FAULTS = [isolate_host, split_network, cut_one_way, lose_packets]
CLIENT_FAULTS = [*NETWORK_FAULTS, jump_clock]
CRASH_FAULTS = [crash_server, kill_node, cut_power, cut_power_during_sync]
SERVER_FAULTS = [*CLIENT_FAULTS, *CRASH_FAULTS, stop_server, drop_replies, slow_disk, stall_disk,
                 fill_disk, fail_disk]
DATA_LOSS_FAULTS = [empty_disk, roll_back_disk]
