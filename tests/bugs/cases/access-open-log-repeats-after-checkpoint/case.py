"""Bug: A recovery silently repeats the rows that tasks append to an open log, and ends with status 0.

Only the `open` is noted, which precedes the checkpoint, and not the later writes through its descriptor.
The promised outcome is the exact file or the stop "a task appends to rows.txt".
Trigger: rank 0 is killed some steps after a checkpoint that follows the first row.
"""

from harness.processes import wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 200


def check_rows(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    command = [PYTHON, scenario.copy_source("model.py")]
    launcher = scenario.start_run("--nodes 2 --workers 1 --checkpoint-interval 0", command, directory)
    if not scenario.is_control:
        wait_until(lambda: "step 10" in launcher.output, "step 10")
        scenario.signal_program(directory / "run", 0)
    launcher.wait_for_exit(60)
    row_count = len((directory / "rows.txt").read_text().splitlines())
    is_stopped = not scenario.is_control and launcher.status == 1 and "a task appends to rows.txt" in launcher.error
    is_exact = (launcher.status, row_count) == (0, STEP_COUNT)
    return is_stopped or is_exact, f"{STEP_COUNT} rows or a stop", f"status {launcher.status} and {row_count} rows"


run_scenario(check_rows)
