"""Changes the mode of an output, which a task then looks up."""

import os
import sys

import reprise


def write_script(path: reprise.OutputFile) -> None:
    open(path, "w").close()


def get_mode() -> int:
    return os.stat("job.sh").st_mode & 0o777


runtime = reprise.Runtime()
runtime.launch(write_script, "job.sh")
os.chmod("job.sh", 0o700)
mode = runtime.launch(get_mode)
if sys.argv[1] == "trigger":
    runtime.launch(write_script, "job.sh")
print(oct(runtime.wait(mode)))
