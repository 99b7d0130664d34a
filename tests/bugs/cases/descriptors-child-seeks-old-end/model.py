"""A child waits for a signal, and then prints the size of log.txt, to which its parent has appended."""
import os
import signal
import sys

from small_model import Model

descriptor = os.open("log.txt", os.O_RDONLY)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
if (pid := os.fork()) == 0:
    signal.sigwait([signal.SIGUSR2])
    if sys.argv[1] == "control":
        os.fstat(descriptor)
    print(os.lseek(descriptor, 0, os.SEEK_END), flush=True)
    os._exit(0)
with open("log.txt", "a") as log:
    log.write("row\n")
os.kill(pid, signal.SIGUSR2)
os.waitpid(pid, 0)
print(Model().advance_step(1))
