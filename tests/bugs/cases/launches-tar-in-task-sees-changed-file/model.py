import random
import subprocess
import sys

import reprise

IS_CONTROL = sys.argv[1] == "control"


def archive_flux() -> int:
    return subprocess.run(["tar", "czf", "-", "flux.bin"], stdout=subprocess.PIPE).returncode


with open("flux.bin", "wb") as file:
    file.write(random.Random(1).randbytes(2 << 20))
runtime = reprise.Runtime()
futures = []
for step in range(1, 5):
    futures.append(runtime.reduce("max", runtime.launch_index(archive_flux, 1 if IS_CONTROL else 8)))
    runtime.wait(futures[-1])
print(*[int(runtime.wait(future)) for future in futures], flush=True)
