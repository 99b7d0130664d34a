"""Bug: A recovery lists a file that was added after the run's first listing. The status is 0.

Trigger: The user adds a file to rivers/, and the program is killed before a checkpoint.

Control: The program is killed, but no file is added.
"""

import os
import signal

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINES = ["before 1", "after 1"]


def check_recovery(scenario: Scenario) -> Verdict:
    marker = scenario.create_directory("direct") / "continue"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    run = LocalRun(scenario, {"rivers/a": "1"})
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("before")
    if not scenario.is_control:
        (run.working_directory / "rivers/b").touch()
    scenario.signal_program(run.run_directory, 0, signal.SIGKILL)
    marker.touch()
    status = run.wait_for_exit()
    is_refused = status == 1 and "rivers" in run.read_error()
    is_exact = (status, run.read_lines()) == (0, EXPECTED_LINES)
    return is_exact or is_refused, EXPECTED_LINES, format_outcome(run, status, run.read_lines())


run_scenario(check_recovery)
