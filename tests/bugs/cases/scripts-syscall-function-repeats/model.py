"""Appends one row through each route, and renames another file with renameat2."""
import ctypes
import os

from small_model import Model

SYS_OPENAT, SYS_RENAMEAT2, AT_FDCWD = 257, 316, -100
FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND

syscall = ctypes.CDLL(None).syscall
directory = os.open(".", os.O_RDONLY)
os.write(syscall(SYS_OPENAT, AT_FDCWD, b"syscall.txt", FLAGS, 0o644), b"row\n")
for path in ("/proc/self/cwd/cwd.txt", f"/proc/self/fd/{directory}/descriptor.txt"):
    os.write(os.open(path, FLAGS, 0o644), b"row\n")
open("first.txt", "w").close()
print(Model().advance_step(syscall(SYS_RENAMEAT2, AT_FDCWD, b"first.txt", AT_FDCWD, b"renamed.txt", 0)))
