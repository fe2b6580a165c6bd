#!/usr/bin/env python3
"""Times `cellfs user sync` against slapd, with the packages of scripts/packages/test.txt."""

import argparse
import random
import time

from bench_cell import start_cell
from support.ldap_server import LdapServer, format_group, format_user, get_group_dn, get_user_dn

GROUPS_PER_USER = 5
USERS_PER_GROUP = 75


def format_directory(names: list[str]) -> str:
    """Courses, and one group that contains them all."""
    courses: list[list[str]] = [[] for _ in range(len(names) * GROUPS_PER_USER // USERS_PER_GROUP)]
    for name in names:
        for members in random.sample(courses, GROUPS_PER_USER):
            members.append(get_user_dn(name))
    return "".join([
        *(format_user(name, uidNumber=100_000 + index) for index, name in enumerate(names)),
        *(format_group(f"course{index}", members) for index, members in enumerate(courses)),
        format_group("all", [get_group_dn(f"course{index}") for index in range(len(courses))])])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--user-count", type=int, default=30_000)
    names = [f"user{index}" for index in range(parser.parse_args().user_count)]
    random.seed(1)
    with start_cell(file_server_count=4) as cell:
        ldap = LdapServer(cell.directory / "ldap")
        config_path = cell.cell_directory / "sync.toml"
        config_path.write_text(cell.config_path.read_text() + ldap.format_section())

        def time_sync(label: str) -> None:
            start_time = time.monotonic()
            counts = cell.run_json("user", "sync", "--config", config_path)
            print(f"{label}: {time.monotonic() - start_time:.1f} s,",
                  {key: count for key, count in counts.items() if count}, flush=True)

        try:
            ldap.start(format_directory(names))
            time_sync("first")
            time_sync("unchanged")
            for name in names[:100]:
                ldap.delete_entry(get_user_dn(name))
            time_sync("100 leave")
            ldap.apply_ldif("".join(map(format_user, names[:100])))
            time_sync("their names are reused")
        finally:
            ldap.stop()


if __name__ == "__main__":
    main()
