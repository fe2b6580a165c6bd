"""A project volume and the users around it."""

import subprocess
import uuid

import pytest

from support.cell import wait_until
from support.identity import create_user

ANONYMOUS = "/dev/null"


class Project:
    """A volume that ada owns. Paths start at its root, and `user` defaults to ada."""

    def __init__(self, cell, tokens, *create_options):
        self.cell = cell
        self.tokens = tokens | {"admin": None, "anonymous": ANONYMOUS}
        self.name = cell.create_volume("--owner", "ada", *create_options)

    def run(self, *arguments, user="ada", **options):
        """Runs cellfs. An argument that starts with ":/" is a path in the volume."""
        return self.cell.run(*self._expand_paths(arguments), token_file=self.tokens[user],
                             **options)

    def start_command(self, *arguments, user="ada"):
        return self.cell.start_command(*self._expand_paths(arguments), token_file=self.tokens[user],
                                       stdout=subprocess.DEVNULL)

    def list_names(self, path):
        return [row["name"] for row in self.cell.run_json("file", "ls", f"{self.name}:{path}")]

    def set_rights(self, path, principal, rights, *flags, **options):
        return self.run("acl", "set", *flags, f":{path}", principal, rights, **options)

    def write_file(self, path, user="ada", **options):
        return self.run("file", "put", "-", f":{path}", stdin=b"data", user=user, **options)

    def can_read(self, path, user, volume=None):
        return self._is_permitted("get", f"{volume or self.name}:{path}", "-", user=user)

    def can_write(self, directory, user):
        return self._is_permitted("put", "-", f":{directory}/{uuid.uuid4().hex}", user=user)

    def get_acl(self, path):
        rows = self.cell.run_json("acl", "show", f"{self.name}:{path}")
        return {row["principal"]: row["rights"] for row in rows if row["effect"] == "allow"}

    def mount(self, start_mount, user, suffix=""):
        return start_mount(self.cell, self.name + suffix, token_file=self.tokens[user]).path

    def _expand_paths(self, arguments):
        return [self.name + text if text.startswith(":/") else text for text in map(str, arguments)]

    def _is_permitted(self, *arguments, user):
        result = self.run("file", *arguments, user=user, status=None)
        assert result.returncode == 0 or any(
            text in result.stderr for text in (b"permission denied", b"no such file")), result
        return result.returncode == 0


@pytest.fixture(scope="module")
def project_tokens(cell):
    tokens = {name: create_user(cell, name) for name in ("ada", "ben", "cleo")}
    cell.run("group", "create", "team")
    cell.run("group", "add", "team", "cleo")
    for index in range(4):
        volume = cell.create_volume("--server", f"file-{index}", "--owner", "team")
        wait_until(lambda: cell.run("file", "ls", f"{volume}:/", token_file=tokens["cleo"],
                                    status=None).returncode == 0)
    return tokens


@pytest.fixture
def project(cell, project_tokens):
    """The users are ada, ben and cleo. The group team has cleo."""
    return Project(cell, project_tokens)
