"""Shared mappings, and processes that a page fault may block or kill."""

import contextlib
import ctypes
import mmap
import multiprocessing
import os

from support.mount import expect_errno


@contextlib.contextmanager
def map_file(path, close_errno=None):
    """Yields a read-write descriptor and a shared mapping of the whole file."""
    file = open(path, "r+b", buffering=0)
    try:
        with mmap.mmap(file.fileno(), 0) as mapping:
            yield file.fileno(), mapping
    finally:
        with expect_errno(close_errno) if close_errno else contextlib.nullcontext():
            file.close()


def load_bytes(mapping, offset, length):
    """Releases the interpreter's lock during a page fault."""
    data = ctypes.create_string_buffer(length)
    ctypes.memmove(data, ctypes.addressof(ctypes.c_char.from_buffer(mapping, offset)), length)
    return data.raw


def store_bytes(mapping, offset, data):
    """Releases the interpreter's lock during a page fault."""
    ctypes.memmove(ctypes.addressof(ctypes.c_char.from_buffer(mapping, offset)), data, len(data))


def list_failed_writes(mount):
    return [path.read_bytes() for path in mount.cache_directory.glob("failed-writes/*/0*")]


@contextlib.contextmanager
def start_processes(*calls):
    """Each call is a function followed by its arguments. All must succeed by the block's end."""
    def run_call(function, *arguments):
        function(*arguments)
        os._exit(0)

    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=run_call, args=call) for call in calls]
    for process in processes:
        process.start()
    try:
        yield
        for process in processes:
            process.join()
    finally:
        for process in processes:
            process.kill()
    assert [process.exitcode for process in processes] == [0] * len(calls)


@contextlib.contextmanager
def hold_in_process(create_context, *arguments):
    """Keeps `create_context(*arguments)` entered in a child process during the block.

    A test that starts programs must not have a frozen mount's file open: each would close it.
    """
    context = multiprocessing.get_context("fork")
    is_entered, is_finished = context.Event(), context.Event()

    def hold_context():
        with create_context(*arguments):
            is_entered.set()
            is_finished.wait()

    with start_processes((hold_context,)):
        assert is_entered.wait(60)
        yield
        is_finished.set()


def run_processes(*calls):
    with start_processes(*calls):
        pass
