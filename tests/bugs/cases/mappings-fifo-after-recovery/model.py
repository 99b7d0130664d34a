import os
import subprocess
import sys
import time

import reprise


def compute_level(step: int) -> int:
    return step


os.mkfifo("rows")
runtime = reprise.Runtime()
total = runtime.wait(runtime.launch(compute_level, 1))
runtime.wait(runtime.request_checkpoint())
total += runtime.wait(runtime.launch(compute_level, 2))
print("pause", flush=True)
while not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
    time.sleep(0.05)
total += runtime.wait(runtime.launch(compute_level, 3))
print("opening", flush=True)
reader = subprocess.Popen(["cat", "rows"]) if "read" in sys.argv else None
with open("rows", "w") as file:
    print(total, file=file)
if reader:
    reader.wait()
print("total", runtime.wait(runtime.launch(compute_level, total)))
