import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import reprise

# The kernel resolves this path, as it does those of a statically linked program.
COMMAND = "cat /proc/self/cwd/input >>output"


def run_member(member: int) -> int:
    os.mkdir(f"scratch_{member}")
    with contextlib.chdir(f"scratch_{member}"):
        Path("input").write_text(f"{member}\n")
        time.sleep(0.05)
        os.system(COMMAND)
        subprocess.run(COMMAND, shell=True, check=True)
        subprocess.run(f"cd scratch_{member} && {COMMAND}", shell=True, check=True, cwd="..")
        if (pid := os.fork()) == 0:
            os.execvp("sh", ["sh", "-c", COMMAND])
        os.waitpid(pid, 0)
        assert Path.cwd().name == f"scratch_{member}" and sorted(os.listdir()) == ["input", "output"]
        total = sum(map(int, Path("output").read_text().split()))
    shutil.rmtree(f"scratch_{member}")
    return total


os.mkdir("case")
os.chdir("case")
runtime = reprise.Runtime()
futures = [runtime.launch(run_member, member) for member in range(12)]
runtime.flush_launches()
for step in range(10):
    os.system(f"echo {step} >>model.log")
print([int(runtime.wait(future)) for future in futures], Path("model.log").read_text().split())
