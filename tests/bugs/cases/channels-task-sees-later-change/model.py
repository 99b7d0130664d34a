"""Usage: model.py MODE CHANNEL. The events only order the calls, and time out under synchronous launches."""

import ctypes
import multiprocessing
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reprise

CHANNEL = sys.argv[2]
LIBC = ctypes.CDLL(None)
LIBC.fopen.restype = ctypes.c_void_p
is_rewritten = threading.Event()


def serve_request() -> None:
    if CHANNEL == "socket":
        child_end.recv(1)
    elif CHANNEL == "signal":
        signal.sigwait([signal.SIGUSR2])
    else:
        request.acquire()
    child_end.send(os.pread(descriptor, 1, 0))


def run_reader() -> bytes:
    return subprocess.check_output(["cat", "wind.txt"])


def read_wind() -> int:
    is_rewritten.wait(1)
    if CHANNEL in SENDERS:
        SENDERS[CHANNEL]()
        return int(own_end.recv(1))
    if CHANNEL == "pool-with-thread":
        with ThreadPoolExecutor(1) as own_pool:
            own_pool.submit(int).result()
            return int(pool.submit(run_reader).result())
    if CHANNEL == "pool-while-computing":
        result = pool.submit(run_reader)
        end_time = time.monotonic() + 0.5
        while not result.done() and time.monotonic() < end_time:
            time.sleep(0.001)
        return int(result.result())
    if CHANNEL == "inherited-descriptor":
        return os.waitstatus_to_exitcode(os.system(f"exit $(cat /dev/fd/{descriptor})"))
    return int(chr(LIBC.fgetwc(stream)))


Path("wind.txt").write_text("4")
descriptor = os.open("wind.txt", os.O_RDONLY)
os.set_inheritable(descriptor, CHANNEL == "inherited-descriptor")
stream = ctypes.c_void_p(LIBC.fopen(b"wind.txt", b"re"))
own_end, child_end = socket.socketpair()
request = multiprocessing.Semaphore(0)
server = multiprocessing.Process(target=serve_request, daemon=True)
SENDERS = {
    "socket": lambda: own_end.send(b"?"),
    "semaphore": request.release,
    "signal": lambda: os.kill(server.pid, signal.SIGUSR2),
}
if CHANNEL in SENDERS:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
    server.start()
pool = ThreadPoolExecutor(1)
pool.submit(int).result()
runtime = reprise.Runtime()
wind = runtime.launch(read_wind)
runtime.flush_launches()
if sys.argv[1] == "control":
    runtime.wait(wind)
Path("wind.txt").write_text("9")
is_rewritten.set()
print("wind", runtime.wait(wind))
