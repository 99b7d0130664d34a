"""A task leaves its output open in a list that contains itself."""

import time

import reprise


def write_report(path: reprise.OutputFile) -> None:
    file = open(path, "w")
    file.write("42\n")
    cycle: list[object] = [file]
    cycle.append(cycle)


with reprise.Runtime() as runtime:
    runtime.launch(write_report, "report.txt")
    runtime.wait(runtime.request_checkpoint())
    print("saved", flush=True)
    time.sleep(1)
