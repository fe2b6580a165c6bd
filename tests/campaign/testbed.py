"""A cell in which every server and client has its own network namespace, disk and clock."""

import contextlib
import glob
import os
import shutil
import signal
import subprocess
from pathlib import Path

from campaign.disk import Disk
from campaign.network import Network
from support.cell import BIN_DIRECTORY, Cell, run_cellfs, wait_until

FILE_SERVERS = [f"file-{index}" for index in range(4)]
LOCATION_SERVERS = [f"location-{index}" for index in range(5)]
SERVERS = FILE_SERVERS + LOCATION_SERVERS
CLIENTS = [f"client-{index}" for index in range(3)]
HOSTS = SERVERS + CLIENTS
ZONES = {"north": FILE_SERVERS[:2] + LOCATION_SERVERS[:2],
         "south": FILE_SERVERS[2:] + LOCATION_SERVERS[2:4], "third-site": LOCATION_SERVERS[4:]}
ZONES_BY_NODE = {node: zone for zone, nodes in ZONES.items() for node in nodes}
FILE_SERVER_SECTION = """file_server = {{ data_directories = {}, thread_count = {}, \
cache_size = "16M", allow_damage_injection = true }}"""
DIVIDED_CPU_COUNT = 4  # A server divides that many, if it has a loop on each.
LOCATION_SERVER_SECTION = 'location_server = { data_directory = "data" }'


def list_thread_states(pid):
    """A signal has taken effect only when it has reached every thread."""
    states = set()
    for path in glob.glob(f"/proc/{pid}/task/*/stat"):
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            states.add(Path(path).read_text().rpartition(")")[2].split()[0])
    return states


class Testbed(Cell):
    """Needs private network, mount and PID namespaces, whose end cleans up everything."""

    def __init__(self, directory, partitions, has_zones=False, divides_cpus=False):
        super().__init__(directory)
        self.divides_cpus = divides_cpus
        self.has_zones = has_zones
        self.file_server_section = FILE_SERVER_SECTION.format(
            list(partitions), DIVIDED_CPU_COUNT if divides_cpus else 2)
        self.network = Network()
        self.supervisors = {}
        self.mount_daemons = {host: [] for host in CLIENTS}
        for host in HOSTS:
            self.network.add_host(host)
        inventory_path = directory.with_name("inventory.toml")
        # Each scenario chooses the volumes that have a standby.
        inventory_path.write_text('name = "campaign"\ndefault_standby = false\n' +
                                  "".join(map(self.format_node, SERVERS)))
        run_cellfs("cell", "init", inventory_path, "--output", directory)
        self.disks = {host: Disk(self.get_data_directory(host), directory / f"nodes/{host}/faults")
                      for host in HOSTS}
        for node in LOCATION_SERVERS:
            self.power_on(node, "--new-cell")
        for node in FILE_SERVERS:
            self.power_on(node)
        for node in FILE_SERVERS:
            wait_until(lambda: self.run("volume", "create", f"ready.{node}", "--server", node,
                                        status=None).returncode != 1)

    def format_node(self, node):
        return f"""
            [[nodes]]
            name = "{node}"
            host = "{self.network.addresses[node]}"
            {f'zone = "{ZONES_BY_NODE[node]}"' if self.has_zones else ""}
            runtime_directory = "run"
            supervisor = {{ log_directory = "log" }}
            {self.file_server_section if node in FILE_SERVERS else LOCATION_SERVER_SECTION}
        """

    def start_program(self, host, program, *arguments, token_file=None, **options):
        settings = [f"{key}={value}" for key, value in self.disks[host].get_environment().items()]
        cpus = sorted(os.sched_getaffinity(0))
        if self.divides_cpus and host in FILE_SERVERS:
            first_index = FILE_SERVERS.index(host) * DIVIDED_CPU_COUNT
            cpus = [cpus[(first_index + index) % len(cpus)] for index in range(DIVIDED_CPU_COUNT)]
        return subprocess.Popen(
            ["nsenter", f"--net=/run/netns/{host}", "taskset", "-c", ",".join(map(str, cpus)),
             "env", *settings, BIN_DIRECTORY / program, *map(str, arguments)],
            env=self.get_environment(token_file), **options)

    def start_on_host(self, host, *arguments):
        return self.start_program(host, "cellfs", *arguments, text=True, errors="replace",
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                  stderr=subprocess.PIPE)

    def run_on_host(self, host, *arguments, stdin=""):
        process = self.start_on_host(host, *arguments)
        outputs = process.communicate(stdin)
        return subprocess.CompletedProcess(arguments, process.returncode, *outputs)

    def run_until_success(self, host, *arguments, stdin=""):
        def try_command():
            result = self.run_on_host(host, *arguments, stdin=stdin)
            return result if result.returncode == 0 else None

        return wait_until(try_command, timeout_s=200, description=arguments)

    def power_on(self, node, *options):
        log_path = self.directory / f"nodes/{node}/log/supervisor.log"
        log_path.parent.mkdir(exist_ok=True)
        with log_path.open("ab") as log_file:
            self.supervisors[node] = self.start_program(
                node, "cellfs-supervisor", "--config", self.get_node_config_path(node), *options,
                stdout=log_file, stderr=log_file)

    def signal_processes(self, node, signal_number):
        """Signals the supervisor, and its children, which have their own process groups. Returns
        the children's IDs."""
        supervisor = self.supervisors[node]
        supervisor.send_signal(signal.SIGSTOP)  # It can neither start nor reap a child now.
        listing = subprocess.run(["pgrep", "--parent", str(supervisor.pid)], capture_output=True)
        child_pids = list(map(int, listing.stdout.split()))
        for pid in child_pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)
        supervisor.send_signal(signal_number)
        return child_pids

    def kill_processes(self, node):
        """Returns when the supervisor and the server can no longer change the disk."""
        pids = self.signal_processes(node, signal.SIGKILL)
        self.supervisors.pop(node).wait()
        with contextlib.suppress(FileNotFoundError):
            pids.append(self.get_pid(node))  # The supervisor may have been killed earlier.
        wait_until(lambda: all(list_thread_states(pid) <= {"Z"} for pid in pids),
                   description=f"the exit of {node}")

    def clear_runtime_directory(self, node):
        shutil.rmtree(self.directory / f"nodes/{node}/run", ignore_errors=True)

    def stop_server(self, node):
        """Waits for a server that is still starting."""
        def try_stop():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                self.pause_node(node)
                return list_thread_states(self.get_pid(node)) == {"T"}

        wait_until(try_stop, description=f"the stop of {node}")

    def signal_server(self, node, signal_number):
        """Does nothing while the server is not running."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            os.kill(self.get_pid(node), signal_number)
