"""Records a program's changes and other clients' views of them, and checks the prefix property."""

import bisect
import collections
import contextlib
import hashlib
import itertools
import json
import math
import os
import random
import time

from support.write_behind import sync_directory

LOG_NAME = "log"
# The state after a system call that made one change. `return_time` is on the monotonic clock.
# With `is_queued`, it wrote to an open file, which a shared volume shows only after a later call.
Step = collections.namedtuple("Step", "return_time digest log_size is_synced is_queued duration_s",
                              defaults=[False, math.inf])
# `field` names the field of Step that `value` must match. With `requires_sync`, only synced steps
# must be included, because the writer's machine has failed.
View = collections.namedtuple("View", "source start_time end_time field value requires_sync")


def compute_digest(files):
    checksum = hashlib.sha1()
    for name, data in sorted(files.items()):
        checksum.update(b"%s/%d/%s" % (name.encode(), len(data), data))
    return checksum.hexdigest()


def write_range(path, offset, data):
    descriptor = os.open(path, os.O_WRONLY)
    try:
        assert os.pwrite(descriptor, data, offset) == len(data)
    finally:
        os.close(descriptor)


def write_to_open_file(descriptors, path, offset, data):
    """Adds the descriptor to `descriptors`, because a close would send the write."""
    descriptors.append(os.open(path, os.O_WRONLY))
    assert os.pwrite(descriptors[-1], data, offset) == len(data)


def close_descriptors(descriptors):
    while descriptors:
        os.close(descriptors.pop())


def choose_change(generator, directory, files):
    """Applies a change to the model `files`, and returns the call that makes it in `directory`."""
    name, other_name = generator.sample("abcdefgh", 2)
    kind = generator.choice(["log", "log", "write", "write", "truncate", "rename", "unlink"])
    name = LOG_NAME if kind == "log" else name
    path, contents = directory / name, files.get(name)
    if contents is None:
        files[name] = b""
        return path.touch, 0o644, False
    if kind == "rename":
        files[other_name] = files.pop(name)
        return path.rename, directory / other_name
    if kind == "unlink":
        del files[name]
        return os.unlink, path
    offset = len(contents) if kind == "log" else generator.randrange(20_000)
    if kind == "truncate":
        files[name] = contents[:offset].ljust(offset, b"\0")
        return os.truncate, path, offset
    data = generator.randbytes(1 if kind == "log" else generator.randint(1, 20_000))
    files[name] = contents[:offset].ljust(offset, b"\0") + data + contents[offset + len(data):]
    return write_range, path, offset, data


def record_changes(directory, record_path, seed, has_ended, may_fail, keeps_files_open=False,
                   pause_s=0, after_sync=lambda: None):
    """Makes changes until the event `has_ended`, or an error after the event `may_fail`."""
    generator, files, descriptors = random.Random(seed), {}, []
    with open(record_path, "w", buffering=1) as record_file:
        def record_step(return_time, is_synced=False, **fields):
            log_size = len(files.get(LOG_NAME, b""))
            step = Step(return_time, compute_digest(files), log_size, is_synced, **fields)
            print(json.dumps(step), file=record_file)

        record_step(0, is_synced=True)
        try:
            for step_index in itertools.takewhile(lambda _: not has_ended.is_set(),
                                                  itertools.count()):
                function, *arguments = choose_change(generator, directory, files)
                is_queued = (keeps_files_open and function is write_range
                             and generator.random() < 0.7)
                if is_queued:
                    function, arguments = write_to_open_file, [descriptors, *arguments]
                start_time = time.monotonic()
                function(*arguments)
                return_time = time.monotonic()
                record_step(return_time, is_queued=is_queued, duration_s=return_time - start_time)
                time.sleep(pause_s)
                if generator.randrange(300) == 0:
                    sync_directory(directory)
                    record_step(time.monotonic(), is_synced=True)
                    after_sync()
                if step_index % 100 == 0:  # The writer's own view, which also paces it.
                    assert {path.name: path.read_bytes() for path in directory.iterdir()} == files
                    close_descriptors(descriptors)
                    time.sleep(0.02)
            close_descriptors(descriptors)
        except OSError:
            if not may_fail.is_set():
                raise
            record_step(float("inf"))  # The failed call may have taken effect.


def read_steps(record_path):
    return [Step(*json.loads(line)) for line in record_path.read_text().splitlines()]


def view_log_size(source, directory):
    start_time, size = time.monotonic(), 0
    with contextlib.suppress(FileNotFoundError):
        size = len((directory / LOG_NAME).read_bytes())
    return View(source, start_time, time.monotonic(), "log_size", size, False)


def list_violations(steps, views):
    """Each view must match a step between the last that had returned, and the one in progress."""
    return_times, violations = [step.return_time for step in steps], []
    for view in views:
        first_index = bisect.bisect(return_times, view.start_time) - 1
        while (steps[first_index].is_queued
               or view.requires_sync and not steps[first_index].is_synced):
            first_index -= 1
        end_index = bisect.bisect(return_times, view.end_time) + 1
        if any(getattr(step, view.field) == view.value for step in steps[first_index:end_index]):
            continue
        is_stale = any(getattr(step, view.field) == view.value for step in steps[:first_index])
        violations.append((("lost_sync" if view.requires_sync else "stale") if is_stale
                           else "not_a_prefix", view))
    return violations
