"""Injects disk faults into one file server of a local cell."""

import shutil

from campaign.disk import Settings, get_layer_environment
from support.cell import run_cellfs

FAULTY_SERVER = "file-1"
HEALTHY_SERVER = "file-0"


class FaultyDisk:
    """The configured partition of `server`."""

    def __init__(self, cell, directory, server=FAULTY_SERVER):
        self.cell = cell
        self.server = server
        self.path = cell.get_data_directory(self.server)
        self.settings_path = directory / "settings"
        self.settings_path.write_bytes(bytes(Settings()))
        self.environment = cell.get_environment() | get_layer_environment(self.path, directory)
        # The server inherits that environment only from a new supervisor.
        cell.stop_supervisor(self.server)
        self.restart_server()

    def write_settings(self, **values):
        with self.settings_path.open("r+b") as file:
            file.write(bytes(Settings(**values)))

    def kill_server(self):
        self.write_settings()
        self.cell.kill_node(self.server)

    def erase_contents(self):
        self.kill_server()
        shutil.rmtree(self.path)
        self.path.mkdir()

    def restart_server(self):
        self.kill_server()
        run_cellfs("cluster", "start", self.cell.directory, self.server,
                   environment=self.environment)

    def count_failures(self):
        return sum("has stopped" in line for line in self.cell.read_log_lines())
