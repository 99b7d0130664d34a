"""Uses the descriptors of existing files in many ways. Every node checks what it sees."""
import ctypes
import fcntl
import os
import resource
import socket
import subprocess
import sys
from pathlib import Path

import reprise


def is_locked(path, function_name):
    code = f"import fcntl; fcntl.{function_name}(open('{path}', 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    if function_name == "flock":
        code = code.replace("'r+'", "'r'")
    return subprocess.run([sys.executable, "-c", code], stderr=subprocess.DEVNULL).returncode != 0


def test_unusual_writes(path):
    descriptor = os.open(path, os.O_RDWR)
    assert fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDWR
    reader, writer = os.pipe()
    os.write(writer, b"s")
    os.splice(reader, descriptor, 1)
    os.pwritev(descriptor, [b"v"], 1, os.RWF_DSYNC)


def test_reader_stays_read_only(path):
    reader, writer = os.open(path, os.O_RDONLY), os.open(path, os.O_RDWR)
    assert ctypes.CDLL(None).write(reader, b"x", 1) == -1
    os.write(writer, b"w")
    assert os.read(reader, 9) == b"wld\n"


def test_duplicated_reader(path):
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(limit, 8192), limit))
    reader = fcntl.fcntl(os.open(path, os.O_RDONLY), fcntl.F_DUPFD_CLOEXEC, min(limit - 1, 5000))
    with open(path, "a") as file:
        file.write("new\n")
    assert os.read(reader, 9) == b"old\nnew\n"


def test_forked_writer(path):
    descriptor = os.open(path, os.O_RDWR)
    if os.fork() == 0:
        os._exit(os.write(descriptor, b"c"))
    os.wait()
    os.write(descriptor, b"p")


def test_sent_descriptor(path):
    descriptor, (sender, receiver) = os.open(path, os.O_RDWR), socket.socketpair()
    socket.send_fds(sender, [b"x"], [descriptor])
    os.write(socket.recv_fds(receiver, 1, 1)[1][0], b"r")
    os.write(descriptor, b"s")


def test_renamed_twice(path):
    descriptor = os.open(path, os.O_RDWR)
    os.mkdir("archive")
    os.rename(path, "archive/log")
    os.rename("archive", "moved")
    Path(path).write_text("new\n")
    assert os.read(descriptor, 1) == b"o"
    os.write(descriptor, b"w")


def test_removed_before_a_child(path):
    os.link(path, "other_link")
    os.open(path, os.O_RDWR)
    os.unlink("other_link")
    os.unlink(path)
    subprocess.run(["true"], check=True)


def test_record_lock_survives_an_open(path):
    descriptor = os.open(path, os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    os.open(path, os.O_RDONLY)
    os.stat(path)
    assert is_locked(path, "lockf")


def test_exclusive_lock_on_a_reader(path):
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert os.path.samestat(os.fstat(descriptor), os.stat(path)) and is_locked(path, "flock")
    assert os.read(descriptor, 9) == b"old\n"


def test_attributes_of_a_reader(path):
    descriptor = os.open(path, os.O_RDONLY)
    os.fchmod(descriptor, 0o600)
    os.utime(descriptor, (5, 7))
    for status in (os.fstat(descriptor), os.stat(path)):
        assert (status.st_mode & 0o777, status.st_mtime) == (0o600, 7)


def test_lowest_number(path):
    for _ in range(3):
        expected = os.dup(0)
        os.close(expected)
        assert os.open(path, os.O_WRONLY | os.O_APPEND) == expected


def test_handle_of_the_c_library(path):
    library = ctypes.CDLL("libc.so.6")
    assert library.write(library.open(path.encode(), os.O_WRONLY | os.O_APPEND), b"new\n", 4) == 4


def test_raw_listing(path):
    os.mkdir("listed")
    os.mknod("listed/marker")
    buffer, descriptor = ctypes.create_string_buffer(48), os.open("listed", os.O_RDONLY)
    records = b""
    while (size := ctypes.CDLL(None).getdents64(descriptor, buffer, len(buffer))) > 0:
        records += buffer.raw[:size]
    assert size == 0 and records.count(b"marker") == 1


runtime = reprise.Runtime()
for name in sys.argv[1:]:
    globals()[name](name)
    runtime.compute_checksum()
