"""Usage: model.py LOG. Appends to LOG once the file `gate` exists."""

import os
import sys
import time

import reprise

runtime = reprise.Runtime()
runtime.wait(runtime.request_checkpoint())
print("waiting", flush=True)
while not os.path.exists("gate"):
    time.sleep(0.02)
with open(sys.argv[1], "a") as log:
    log.write("new\n")
