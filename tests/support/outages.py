"""Outages during which a mount still queues a write."""

import contextlib
import os
import time

QUOTA_CHECK_INTERVAL_S = 1  # kQuotaCheckInterval in src/mount/write_back.cc.
MAX_ATTEMPT_COUNT = 30


@contextlib.contextmanager
def pause_server(cell, node):
    cell.pause_node(node)
    try:
        yield
    finally:
        cell.resume_node(node)


@contextlib.contextmanager
def start_outage_after_quota_check(root, start_outage, *arguments):
    """Enters the context start_outage(*arguments) directly after the mount has checked the quota.

    A write after QUOTA_CHECK_INTERVAL_S would wait for the server before it is queued or sent. So
    an outage that took half of that time to start is repeated. It appends to `root`/quota.
    """
    for attempt_number in range(1, MAX_ATTEMPT_COUNT + 1):
        flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC
        with open(os.open(root / "quota", flags), "ab", 0) as file:
            start_time = time.monotonic()
            file.write(b"+")  # The reply to a synchronous append restarts the interval.
        with start_outage(*arguments):
            if (time.monotonic() - start_time < QUOTA_CHECK_INTERVAL_S / 2
                    or attempt_number == MAX_ATTEMPT_COUNT):
                yield
                return
