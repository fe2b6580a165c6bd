"""Accesses a file in every way that a descriptor allows, and compares the results with a model."""

import collections
import contextlib
import ctypes
import errno
import mmap
import os

from support.mount import LIBC, call_libc, get_kernel_size, read_with_sendfile

MAX_FILE_BYTES = 32 << 10  # Fits into a pipe.
MAX_WRITE_BYTES = 5000
MS_SYNC = 4
OPEN_MODES = ["O_RDONLY", "O_WRONLY", "O_RDWR"] * 3 + [
    "O_WRONLY|O_APPEND", "O_RDWR|O_APPEND", "O_WRONLY|O_SYNC", "O_RDWR|O_DSYNC",
    "O_RDONLY|O_DIRECT", "O_RDWR|O_DIRECT"]
# Each file omits some of them, so that a frequent violation cannot hide a rare one.
OPTIONAL_OPERATIONS = ["read_attributes", "read_file", "send_file", "map_file", "write_mapping",
                       "overwrite_data", "append_with_flag", "truncate_file"]

map_memory = ctypes.CFUNCTYPE(ctypes.c_ssize_t, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int,
                              ctypes.c_int, ctypes.c_int, ctypes.c_long,
                              use_errno=True)(("mmap", LIBC))


class WrongResult(Exception):
    pass


def parse_open_mode(mode):
    return sum(getattr(os, name) for name in mode.split("|"))


def copy_memory(source, destination):
    """The kernel copies, so a page fault releases the GIL and fails with EFAULT, not SIGBUS."""
    with open(os.memfd_create("copy"), "r+b", buffering=0) as file:
        if not file.write(source) == os.preadv(file.fileno(), [destination], 0) == len(source):
            raise OSError(errno.EFAULT, "a page fault failed")


class FileModel:
    """The contents that a file must have. One thread at a time may use it and the file."""

    def __init__(self, omitted_operations=()):
        self.contents = bytearray()
        self.omitted_operations = omitted_operations
        self.history = collections.deque(maxlen=8)

    def apply_write(self, data, offset):
        self.resize(max(offset, len(self.contents)))
        self.contents[offset:offset + len(data)] = data

    def resize(self, size):
        self.contents = self.contents[:size].ljust(size, b"\0")

    def check_size(self, size):
        if size != len(self.contents):
            self.raise_mismatch(f"size {size} instead of {len(self.contents)}")

    def check_contents(self, contents):
        self.check_size(len(contents))
        if contents != self.contents:
            offsets = [index for index, byte in enumerate(contents) if byte != self.contents[index]]
            self.raise_mismatch(f"wrong bytes from offset {offsets[0]} to {offsets[-1]}")

    def raise_mismatch(self, description):
        raise WrongResult(f"{description} in the last of: {', '.join(self.history)}")


class CheckedFile:
    """A descriptor and its mapping. Each operation makes no other system call on the file, because
    an fstat would refresh the state that it checks.

    Page faults and cached splices end at the kernel's size, which stays without a callback
    (docs/user/posix.md). report_former_size(message) gets such a result, and must find the outage.
    """

    def __init__(self, path, mode, model, host, report_former_size=None, is_splice_cached=False):
        self.report_former_size = report_former_size
        self.is_splice_cached = is_splice_cached
        self.model = model
        self.label = f"{host} {mode}"
        self.flags = parse_open_mode(mode)
        self.descriptor = os.open(path, self.flags)
        self.mapping = None
        self.operations = [self.seek_end, self.read_attributes]
        if self.flags & os.O_ACCMODE != os.O_WRONLY:
            self.operations += [self.read_file, self.send_file, self.map_file]
        if self.flags & os.O_APPEND:
            self.operations += [self.append_data]
        elif self.flags & os.O_ACCMODE != os.O_RDONLY:
            self.operations += [self.overwrite_data, self.write_at_end, self.append_with_flag,
                                self.truncate_file]

    def close(self):
        if self.mapping:
            call_libc("munmap", self.mapping.obj, MAX_FILE_BYTES)
        os.close(self.descriptor)

    def perform_operation(self, generator):
        operation = generator.choice([operation for operation in self.operations
                                      if operation.__name__ not in self.model.omitted_operations])
        if (self.flags & os.O_ACCMODE != os.O_RDONLY
                and len(self.model.contents) > MAX_FILE_BYTES - MAX_WRITE_BYTES):
            operation = self.truncate_file
        self.model.history.append(
            f"{self.label} {operation.__name__} at size {len(self.model.contents)}")
        operation(generator)

    @staticmethod
    def draw_data(generator):
        return generator.randbytes(generator.randint(1, generator.choice([20, MAX_WRITE_BYTES])))

    def seek_end(self, generator):
        self.model.check_size(os.lseek(self.descriptor, 0, os.SEEK_END))

    def read_attributes(self, generator):
        self.model.check_size(os.fstat(self.descriptor).st_size)

    def read_file(self, generator):
        self.model.check_contents(os.pread(self.descriptor, MAX_FILE_BYTES, 0))

    def send_file(self, generator):
        size = get_kernel_size(self.descriptor)
        contents = read_with_sendfile(self.descriptor, MAX_FILE_BYTES, 0)
        if (self.is_splice_cached and size < len(self.model.contents)
                and contents == self.model.contents[:size]):
            self.refresh_former_size(size)
            contents = read_with_sendfile(self.descriptor, MAX_FILE_BYTES, 0)
        self.model.check_contents(contents)

    def refresh_former_size(self, size):
        self.report_former_size(f"{self.label} used size {size}, not {len(self.model.contents)}")
        os.fstat(self.descriptor)

    def map_file(self, generator):
        is_writable = self.flags & os.O_RDWR and not self.flags & os.O_APPEND
        protection = mmap.PROT_READ | (mmap.PROT_WRITE if is_writable else 0)
        address = map_memory(None, MAX_FILE_BYTES, protection, mmap.MAP_SHARED, self.descriptor, 0)
        self.operations.remove(self.map_file)
        if address != -1:
            memory = (ctypes.c_char * MAX_FILE_BYTES).from_address(address)
            self.mapping = memoryview(memory).cast("B")
            self.operations += [self.read_mapping, *[self.write_mapping] * bool(is_writable)] * 2
        elif ctypes.get_errno() != errno.ENODEV or self.flags == os.O_RDONLY:  # docs/user/posix.md
            raise OSError(ctypes.get_errno(), f"mmap failed on {self.label}")

    def read_mapping(self, generator):
        contents = bytearray(len(self.model.contents))
        with self.check_page_faults():
            copy_memory(self.mapping[:len(contents)], contents)
        self.model.check_contents(contents)

    def write_mapping(self, generator):
        offset = generator.randint(0, len(self.model.contents))
        data = self.draw_data(generator)[:len(self.model.contents) - offset]
        with self.check_page_faults():
            copy_memory(data, self.mapping[offset:offset + len(data)])
        call_libc("msync", self.mapping.obj, MAX_FILE_BYTES, MS_SYNC)
        self.model.apply_write(data, offset)

    @contextlib.contextmanager
    def check_page_faults(self):
        size = get_kernel_size(self.descriptor)
        if self.report_former_size and size < len(self.model.contents):
            self.refresh_former_size(size)
        try:
            yield
        except OSError as error:
            raise OSError(error.errno, f"SIGBUS in the last of: {', '.join(self.model.history)}")

    def overwrite_data(self, generator):
        data, offset = self.draw_data(generator), generator.randint(0, len(self.model.contents))
        self.model.apply_write(data[:os.pwrite(self.descriptor, data, offset)], offset)

    def append_data(self, generator, write_flags=0):
        data = self.draw_data(generator)
        self.model.contents += data[:os.pwritev(self.descriptor, [data], -1, write_flags)]

    def append_with_flag(self, generator):
        self.append_data(generator, os.RWF_APPEND)

    def write_at_end(self, generator):
        self.seek_end(generator)
        self.append_data(generator)

    def truncate_file(self, generator):
        size = generator.randrange(MAX_FILE_BYTES // 2)
        os.ftruncate(self.descriptor, size)
        self.model.resize(size)
