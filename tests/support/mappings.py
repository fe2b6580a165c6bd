"""Shared mappings, and processes that a page fault may block or kill."""

import contextlib
import ctypes
import mmap
import multiprocessing
import os


@contextlib.contextmanager
def map_file(path):
    """Yields a read-write descriptor and a shared mapping of the whole file."""
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        yield file.fileno(), mapping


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


def run_processes(*calls):
    with start_processes(*calls):
        pass
