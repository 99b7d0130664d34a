"""Bug: After a recovery, a FIFO that the program has created before the checkpoint serves no outside reader.

Trigger: rank 0 is killed before any process has opened the FIFO. The reader starts after the recovery.
The run must stop and name the FIFO, not hang. Control: the same fault, with a reader inside the run.
"""

import os

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

CONTROL_LINES = ["pause", "opening", "6", "total 6"]


def check_scenario(scenario: Scenario) -> Verdict:
    marker_path = scenario.directory / "marker"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker_path)
    run = LocalRun(scenario)
    command = [PYTHON, scenario.copy_source("model.py"), *(["read"] if scenario.is_control else [])]
    run.start_launcher(["--nodes", "2", "--checkpoint-interval", "0"], command)
    run.wait_for_line("pause")
    run.kill_program(0)
    marker_path.touch()
    run.wait_for_line("opening")
    if scenario.is_control:
        result = (run.wait_for_exit(30), run.read_lines())
        return result == (0, CONTROL_LINES), CONTROL_LINES, format_outcome(run, *result)
    reader = scenario.start_process(["cat", "rows"], run.working_directory).wait_for_exit(30)
    status = run.wait_for_exit(30)
    message = "a process outside the run has opened the FIFO rows"
    is_refused = (status, reader.output) == (1, "") and message in run.read_error()
    return is_refused, message, format_outcome(run, status, reader.output)


run_scenario(check_scenario)
