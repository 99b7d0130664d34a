"""Writes one output and one file outside tasks."""

import reprise


def write_result(path: reprise.OutputFile) -> None:
    with open(path, "w") as file:
        file.write("result\n")


runtime = reprise.Runtime()
runtime.launch(write_result, "result.txt")
with open("log.txt", "w") as log:
    log.write("finished\n")
