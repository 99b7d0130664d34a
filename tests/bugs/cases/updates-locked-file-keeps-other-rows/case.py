"""Guards the fix of updates-task-files-are-exact: a recovery must not undo the changes of other jobs.

Trigger: another job adds a row to a table that tasks lock, and to another a minute after the last task. The program is
then killed. The control omits the kill.
"""

import os
import time

from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

DELAYS_SECONDS = {"locked.txt": 0, "edited.txt": 60}


def check_tables(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario, dict.fromkeys(DELAYS_SECONDS, ""))
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("step 5")
    for name, delay in DELAYS_SECONDS.items():
        with open(run.working_directory / name, "a") as table:
            table.write(" other")
        os.utime(run.working_directory / name, (time.time() + delay,) * 2)
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    gate.touch()
    actual = run.wait_for_exit(), [run.read_files()[name] for name in DELAYS_SECONDS]
    expected = 0, [b"0 1 2 3 4 5 6 7 other"] * 2
    return actual == expected, expected, actual


run_scenario(check_tables)
