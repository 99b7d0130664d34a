"""Bug: A suspended NetCDF reader of one node stops the whole run without limit. The run stays `running`, and is not
recovered.

Promises: B3, T1. A suspended program of the same node is detected and replaced within seconds.
Trigger: SIGSTOP to one reprise-netcdf-reader process. The control suspends the program of a node instead.
Cause: call_reader (src/netcdf/reader_client.cpp:77) waits on a blocking socket without a timeout. The reader is
detached from the program, so the agent's test for suspension does not cover it, and a slow task is no failure.
"""

import os
import signal
from pathlib import Path

import netCDF4
import numpy as np
from harness.processes import get_arguments, wait_until
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def list_readers() -> list[int]:
    pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]  # Only those of the case's PID namespace.
    return [pid for pid in pids if any("netcdf-reader" in Path(word).name for word in get_arguments(pid)[:1])]


def check_recovery(scenario: Scenario) -> Verdict:
    gate_path = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path)
    run = LocalRun(scenario)
    with netCDF4.Dataset(run.working_directory / "wind.nc", "w") as dataset:
        dataset.createDimension("time", None)
        dataset.createDimension("x", 30000)
        dataset.createVariable("time", "f8", ("time",)).units = "hours since 2024-03-01"
        dataset["time"][:] = np.arange(600)
        dataset.createVariable("u10", "f4", ("time", "x"))[:] = np.arange(600)[:, None] * np.ones(30000)
    options = ["--nodes", 3, "--checkpoint-interval", 0.5, "--placement", "static"]
    run.start_launcher(options, [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("started")
    if scenario.is_control:
        scenario.signal_program(run.run_directory, 1, signal.SIGSTOP)
    else:
        os.kill(min(wait_until(list_readers, "a NetCDF reader")), signal.SIGSTOP)
    gate_path.touch()
    status = run.launcher.poll(70)
    state = run.query_status()
    is_exact = status == 0 and run.read_lines() == ["started", f"total {599.0 * 300}"]
    return (
        is_exact,
        "the exact result within 70 s",
        f"status {status}, {state['state']}, epoch {state['epoch']}: {run.read_error()}",
    )


run_scenario(check_recovery)
