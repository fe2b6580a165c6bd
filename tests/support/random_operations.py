"""Seeded random system calls, whose results can be compared between file systems."""

import contextlib
import ctypes
import os
import random
import stat

from support.mount import RENAME_EXCHANGE, RENAME_NOREPLACE, call_libc, rename_with_flags

DESCRIPTOR_COUNT = 6
FALLOCATE_MODES = [0, 1, 3]  # Allocate, keep the size, punch a hole.


def describe_status(status):
    if stat.S_ISDIR(status.st_mode):
        return status.st_mode
    return status.st_mode, status.st_nlink, status.st_size


class Operations:
    """Two instances with one seed perform the same operations. All roots show the same tree."""

    def __init__(self, seed, roots):
        self.generator = random.Random(seed)
        self.roots = roots
        self.root = roots[0]
        self.descriptors = [-1] * DESCRIPTOR_COUNT

    def perform_next(self):
        self.root = self.generator.choice(self.roots)
        operation = self.generator.choice([
            *[self.open_file, self.write_data, self.read_data] * 4, self.make_directory,
            self.remove_directory, self.unlink_file, self.rename_entry, self.link_file,
            self.make_symlink, self.read_symlink, self.stat_path, self.stat_descriptor,
            self.list_directory, self.truncate_path, self.truncate_descriptor, self.change_mode,
            self.allocate_range, self.seek_end, self.set_xattr, self.get_xattr, self.read_path,
        ])
        try:
            return operation.__name__, operation()
        except OSError as error:
            return operation.__name__, os.strerror(error.errno)

    def close(self):
        with contextlib.ExitStack() as stack:
            for descriptor in set(self.descriptors) - {-1}:
                stack.callback(os.close, descriptor)
            self.descriptors = [-1] * DESCRIPTOR_COUNT

    def has_unlinked_file(self):
        return any(os.fstat(descriptor).st_nlink == 0
                   for descriptor in set(self.descriptors) - {-1})

    def choose_relative_path(self):
        return "/".join(self.generator.choices("abcde", k=self.generator.choice([1, 1, 1, 2, 3])))

    def choose_path(self):
        return self.root / self.choose_relative_path()

    def choose_descriptor(self):
        return self.generator.choice(self.descriptors)

    def choose_size(self):
        return self.generator.randrange(self.generator.choice([10, 5000, 200_000]))

    def open_file(self):
        index = self.generator.randrange(DESCRIPTOR_COUNT)
        flags = self.generator.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR])
        flags |= self.generator.choice([0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL])
        flags |= self.generator.choice([0, 0, 0, os.O_TRUNC, os.O_APPEND, os.O_NOFOLLOW])
        descriptor = os.open(self.choose_path(), flags, 0o644)
        if self.descriptors[index] >= 0:
            os.close(self.descriptors[index])
        self.descriptors[index] = descriptor

    def write_data(self):
        descriptor = self.choose_descriptor()
        data = self.generator.randbytes(self.choose_size())
        byte_count = os.pwrite(descriptor, data, self.choose_size())
        # A write is visible at once on its own mount, and on others after fsync.
        if len(set(self.roots)) > 1:
            os.fsync(descriptor)
        return byte_count

    def read_data(self):
        return os.pread(self.choose_descriptor(), self.choose_size(), self.choose_size())

    def read_path(self):
        return self.choose_path().read_bytes()

    def make_directory(self):
        os.mkdir(self.choose_path())

    def remove_directory(self):
        os.rmdir(self.choose_path())

    def unlink_file(self):
        os.unlink(self.choose_path())

    def rename_entry(self):
        flags = self.generator.choice([0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE])
        rename_with_flags(self.choose_path(), self.choose_path(), flags)

    def link_file(self):
        os.link(self.choose_path(), self.choose_path(), follow_symlinks=False)

    def make_symlink(self):
        os.symlink(self.choose_relative_path(), self.choose_path())

    def read_symlink(self):
        return os.readlink(self.choose_path())

    def stat_path(self):
        return describe_status(os.lstat(self.choose_path()))

    def stat_descriptor(self):
        return describe_status(os.fstat(self.choose_descriptor()))

    def list_directory(self):
        with os.scandir(self.choose_path().parent) as entries:
            return sorted((entry.name, entry.is_dir(follow_symlinks=False)) for entry in entries)

    def truncate_path(self):
        os.truncate(self.choose_path(), self.choose_size())

    def truncate_descriptor(self):
        os.ftruncate(self.choose_descriptor(), self.choose_size())

    def change_mode(self):
        os.chmod(self.choose_path(), self.generator.choice([0o700, 0o755, 0o751, 0o555]))

    def allocate_range(self):
        call_libc("fallocate", self.choose_descriptor(), self.generator.choice(FALLOCATE_MODES),
                  ctypes.c_long(self.choose_size()), ctypes.c_long(self.choose_size()))

    def seek_end(self):
        descriptor = self.choose_descriptor()
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            return None
        return os.lseek(descriptor, 0, os.SEEK_END)

    def set_xattr(self):
        flags = self.generator.choice([0, os.XATTR_CREATE, os.XATTR_REPLACE])
        os.setxattr(self.choose_path(), "user.key", self.generator.randbytes(8), flags)

    def get_xattr(self):
        return os.getxattr(self.choose_path(), "user.key")
