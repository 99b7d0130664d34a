"""Guards the fix of updates-task-files-are-exact: a recovery stops instead of undoing the changes of other jobs.

Trigger: another job adds a row to a table that tasks lock, or to one without a lock a minute after the last task. The
program is then killed. The control omits the kill.
"""

import os
import time

from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

DELAYS_SECONDS = {"locked.txt": 0, "edited.txt": 60}


def describe_failure(scenario: Scenario, name: str) -> str:
    gate = scenario.create_unique_path("gate")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    run = LocalRun(scenario, dict.fromkeys(DELAYS_SECONDS, ""))
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py"), name])
    run.wait_for_line("step 5")
    with open(run.working_directory / name, "a") as table:
        table.write(" other")
    os.utime(run.working_directory / name, (time.time() + DELAYS_SECONDS[name],) * 2)
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    gate.touch()
    actual = run.wait_for_exit(), run.read_files()[name], f"a task reads {name}" in run.launcher.error
    expected = (0, b"0 1 2 3 4 5 6 7 other", False) if scenario.is_control else (1, b"0 1 2 3 4 5 other", True)
    return "" if actual == expected else f"{name}: {actual}"


def check_tables(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    failures = [describe_failure(scenario, name) for name in DELAYS_SECONDS]
    return not any(failures), "the other job's row, and a stop that names the table", failures


run_scenario(check_tables)
