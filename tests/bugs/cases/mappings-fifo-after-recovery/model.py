import os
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
with open("rows", "w") as file:
    print(total, file=file)
print("total", runtime.wait(runtime.launch(compute_level, total)))
