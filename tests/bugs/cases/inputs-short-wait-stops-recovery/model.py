"""Waits while the file `pause` exists. Usage: model.py LOOK_UP_COUNT, after which it creates `paused` and sleeps."""

import os
import sys
import time

import reprise

runtime = reprise.Runtime()
runtime.wait(runtime.request_checkpoint())
look_up_count = 0
while os.path.exists("pause"):
    look_up_count += 1
    if look_up_count == int(sys.argv[1]):
        open("paused", "w").close()
        time.sleep(60)
print("done")
