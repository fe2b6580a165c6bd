"""A fresh cell with ordinary users and their homes, as the user guide assumes."""

import functools
import re
import types

from support.identity import issue_token


def create_colleagues(cell, *names, quota="1G"):
    """Returns an object for each user, with the cell's methods under that user's token."""
    roster = cell.directory / "colleagues.csv"
    roster.write_text("\n".join(["user,quota", *(f"{name},{quota}" for name in names)]))
    cell.run("user", "import", roster)

    def describe_user(name):
        token = issue_token(cell, name)
        methods = {method: functools.partial(getattr(cell, method), token_file=token)
                   for method in ("run", "run_json", "read_file", "write_file", "start_command")}
        return types.SimpleNamespace(token=token, **methods)

    return [describe_user(name) for name in names]


def can_read(user, path):
    result = user.run("file", "get", path, "-", status=None)
    assert result.returncode == 0 or re.search(b"denied|no such", result.stderr), result
    return result.returncode == 0


def list_acl(user, path):
    rows = user.run_json("acl", "show", path)
    return {(row["principal"], row["rights"], row["effect"]) for row in rows}
