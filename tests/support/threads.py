"""Stops single threads of a program that the test has started."""

import contextlib
import ctypes
import errno
import os
from pathlib import Path

import pytest

PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000  # __WALL


@contextlib.contextmanager
def freeze_threads(pid, name_prefix, system_call=None):
    """Stops some threads of a process: at once, or when they next make `system_call`."""
    libc = ctypes.CDLL(None, use_errno=True)
    thread_ids = [int(path.parent.name) for path in Path(f"/proc/{pid}/task").glob("*/comm")
                  if path.read_text().startswith(name_prefix)]
    assert thread_ids
    with contextlib.ExitStack() as stack:
        for thread_id in thread_ids:
            if libc.ptrace(PTRACE_SEIZE, thread_id, None, None) != 0:
                assert ctypes.get_errno() == errno.EPERM
                pytest.skip("ptrace is not permitted")
            stack.callback(libc.ptrace, PTRACE_DETACH, thread_id, None, None)
            libc.ptrace(PTRACE_INTERRUPT, thread_id, None, None)
            os.waitpid(thread_id, WAIT_FOR_THREADS)
            state_path = Path(f"/proc/{pid}/task/{thread_id}/syscall")
            while system_call and state_path.read_text().split()[0] != system_call:
                libc.ptrace(PTRACE_SYSCALL, thread_id, None, None)
                os.waitpid(thread_id, WAIT_FOR_THREADS)
        yield
