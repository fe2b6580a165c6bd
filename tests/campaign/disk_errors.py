"""A client may get a disk's error only from the server whose disk is failing or full."""

import collections
import re

# `kind` is an errno's name or "damaged_dump". The times are those of time.monotonic.
DiskError = collections.namedtuple("DiskError", "kind message begin end")
DiskFault = collections.namedtuple("DiskFault", "kinds server begin end")


def is_caused_by(error, fault):
    # A backup's report names the volume, but not the server that held it then.
    is_same_server = (error.kind == "damaged_dump"
                      or re.findall(r"file-\d+", error.message)[:1] == [fault.server])
    return (is_same_server and error.kind in fault.kinds
            and error.begin <= fault.end and fault.begin <= error.end)


def find_spurious_errors(errors, faults):
    return [error for error in errors if not any(is_caused_by(error, fault) for fault in faults)]
