"""Bug: if a node's NetCDF reader is killed, and its successor too, the run ends with "the file is corrupt" and does not
recover.

Promises: K2, K14 (25 SIGKILLs end a run).
Trigger: SIGKILL, as from the OOM killer, to an idle reprise-netcdf-reader and then to the one that replaces it. In the
control, only the first is killed.
Cause: call_reader (src/netcdf/reader_client.cpp:73) makes two attempts, and then reports a task's error whatever ended
the reader.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

import netCDF4
from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

FILE_COUNT = 16


def list_readers() -> set[int]:
    readers = set()
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if path.read_bytes().endswith(b"reprise-netcdf-reader\0"):
                readers.add(int(path.parent.name))
    return readers


def kill_next_readers(killed: set[int], timeout_seconds: float) -> bool:
    """Waits for readers that are not in `killed`, and kills them. Returns False after the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while not (readers := list_readers() - killed):
        if time.monotonic() > deadline:
            return False
    for pid in readers:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    killed |= readers
    return True


def check_run(scenario: Scenario) -> Verdict:
    work = scenario.create_directory("work")
    for day in range(FILE_COUNT):
        with netCDF4.Dataset(work / f"wind-{day}.nc", "w") as dataset:
            dataset.createDimension("time", 1)
            dataset.createDimension("x", 4)
            dataset.createVariable("time", "f8", ("time",)).units = "days since 2024-03-01"
            dataset["time"][:] = day
            dataset.createVariable("u10", "f8", ("time", "x"))[:] = day
    run = scenario.start_run("--nodes 2 --workers 1", [PYTHON, scenario.copy_source("model.py"), FILE_COUNT], work)
    killed: set[int] = set()
    for day in (1, 5, 9):  # The second signal may come after the answer.
        while f"day {day}:" not in run.output and run.poll(0.01) is None:
            pass
        if run.poll() is not None:
            break
        kill_next_readers(killed, 1)
        if not scenario.is_control:
            kill_next_readers(killed, 2)
    require(killed, "no reader was found")
    run.wait_for_exit(50)
    expected = "".join(f"day {day}: {float(day)}\n" for day in range(FILE_COUNT))
    errors = [line[-130:] for line in run.error.splitlines() if "Error" in line]
    outcome = select_outcome(run.result == (0, expected), run.status == 1)
    return outcome, "status 0 and all days", f"status {run.status} {errors[-1:]}"


run_scenario(check_run)
