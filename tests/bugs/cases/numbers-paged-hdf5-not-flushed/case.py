"""Bug: A checkpoint precedes the data of an output that is open in HDF5 with a page buffer. The status is 0.

Trigger: A task leaves the file open, and the program is killed after the next checkpoint.

Control: Nothing is killed.
"""

import os

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    barrier = scenario.create_directory("barrier")
    os.environ["REPRISE_DIRECT_PATHS"] = str(barrier)
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 1], [PYTHON, scenario.copy_source("open_dataset.py"), "h5py", barrier])
    wait_until((barrier / "reached").exists, "the barrier", 100)
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    (barrier / "open").touch()
    status = run.wait_for_exit(100)
    size = (run.working_directory / "level.nc").stat().st_size
    return status == 0 and size > 0, "status 0 and an output with data", format_outcome(run, status, f"{size} bytes")


run_scenario(check_output)
