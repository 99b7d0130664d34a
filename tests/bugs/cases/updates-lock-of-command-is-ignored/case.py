"""Bug: A recovery removed another job's row from a table, although the tasks had changed it only under a lock.

Trigger: tasks run `flock lock sed -i`, another job adds a row, and the program is killed. In the control, the task's
own thread takes the lock and writes. The run must stop, since its tasks would read their later rows.
"""

import os

from harness.processes import run_checked
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_table(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario, {"table.txt": "own none\n", "lock": ""})
    command = [PYTHON, scenario.copy_source("model.py"), "thread" if scenario.is_control else "command"]
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], command)
    run.wait_for_line("step 5")
    directory = run.working_directory
    run_checked("flock", directory / "lock", "sed", "-i", "$a other 1", directory / "table.txt")
    scenario.signal_program(run.run_directory, 0)
    gate.touch()
    actual = run.wait_for_exit(), run.read_files()["table.txt"]
    expected = 1, b"own 5\nother 1\n"
    return actual == expected and "a task reads table.txt" in run.launcher.error, expected, (actual, run.read_error())


run_scenario(check_table)
