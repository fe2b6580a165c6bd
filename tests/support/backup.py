"""Volumes with known contents and a backup repository."""

import random
import resource
import signal


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))


def read_tree(directory):
    return {
        str(path.relative_to(directory)): path.read_bytes()
        for path in directory.rglob("*") if path.is_file()
    }


class BackedUpVolume:
    """A volume, its repository and the contents that it should have."""

    def __init__(self, cell, directory, *create_options):
        self.cell = cell
        self.directory = directory
        self.repository = directory / "repository"
        self.name = cell.create_volume(*create_options)
        self.files = {}
        self.write_file("small", b"small file")
        self.write_file("large", random.randbytes(5 << 20))

    def write_file(self, path, contents):
        self.cell.write_file(f"{self.name}:/{path}", contents)
        self.files[path] = contents

    def run_backup(self, verb, *arguments, **options):
        return self.cell.run_json("backup", verb, "--repository", self.repository, *arguments,
                                  **options)

    def back_up(self, **options):
        return self.run_backup("run", "--volume", self.name, **options)

    def read_volume(self, name):
        output_directory = self.directory / f"tree-{random.getrandbits(64)}"
        self.cell.run("file", "get", f"{name}:/", output_directory)
        return read_tree(output_directory)

    def read_backup(self, *options):
        new_name = f"restored{random.getrandbits(32)}"
        self.run_backup("restore", self.name, "--as", new_name, *options)
        return self.read_volume(new_name)
