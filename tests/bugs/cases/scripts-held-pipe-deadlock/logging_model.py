"""Passes standard error through `tee`, or standard output through a thread."""
import os
import subprocess
import sys
import threading

from small_model import Model


def copy_output():
    while data := os.read(read_end, 4096):
        os.write(saved_descriptor, data)


descriptor = 2 if sys.argv[1] == "tee" else 1
saved_descriptor = os.dup(descriptor)
read_end, write_end = os.pipe()
if sys.argv[1] == "tee":
    wait_for_reader = subprocess.Popen(["tee", "error.log"], stdin=read_end, stdout=2).wait
else:
    thread = threading.Thread(target=copy_output)
    thread.start()
    wait_for_reader = thread.join
os.dup2(write_end, descriptor)
os.close(write_end)
print(Model().advance_step(1), flush=True)
os.dup2(saved_descriptor, descriptor)
wait_for_reader()
print("done")
