"""Bug: A task's append to a file that is no declared output is repeated by a recovery, with status 0 (K2; K8).

Trigger: each step's task appends a row to rows.txt. One program is killed some steps after a checkpoint. The control
omits the kill.
Cause: FileCalls::prepare_direct_change() lets the write through, and no recovery undoes or refuses it.
"""

from harness.processes import wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_rows(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    command = [PYTHON, scenario.copy_source("model.py")]
    launcher = scenario.start_run("--nodes 2 --workers 1 --checkpoint-interval 0", command, directory)
    wait_until(
        lambda: "\n60\n" in read_text(directory / "rows.txt") or launcher.poll() is not None, "the row of step 60"
    )
    if not scenario.is_control and launcher.poll() is None:
        scenario.signal_program(directory / "run", 1)
    status = launcher.wait_for_exit(60).status
    rows = read_text(directory / "rows.txt").split()
    is_right = (status, rows) == (0, [str(step) for step in range(300)]) or status == 1
    return is_right, "300 rows, or status 1", f"status {status}, {len(rows)} rows"


run_scenario(check_rows)
