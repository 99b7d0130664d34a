"""Bug: A recovery restored a copy that lacked the write of a task before the checkpoint.

Trigger: independent tasks on two nodes write their own records of one file, the node of the earlier task is behind
(here through synchronous launches), and a program is killed after the checkpoint between them.
The control omits the kill.
"""

import os

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_records(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario, {"records.txt": "-\n" * 4})
    gates = scenario.create_directory(run.directory / "gates")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gates)
    options = ["--nodes", 2, "--checkpoint-interval", 0, "--option", "are_launches_synchronous=true"]
    run.start_launcher(options, [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("step")
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 1)
    (gates / "gate").touch()
    status, rows = run.wait_for_exit(), run.read_files()["records.txt"].decode().split()
    expected_rows = ["0", "1", "2", "-"]
    return (status, rows) == (0, expected_rows), f"status 0, {expected_rows}", format_outcome(run, status, rows)


run_scenario(check_records)
