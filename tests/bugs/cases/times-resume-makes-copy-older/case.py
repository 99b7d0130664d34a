"""Bug: After a resume, a copy of `cp -p` was older than its source, so `cp -u` or `make` took another path.

Trigger: the run resumes between the copy and the comparison of the two times. The control runs without a resume.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNTS = [9, 10]


def check_copies(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    command: list[object] = [PYTHON, scenario.copy_source("model.py")]
    run = LocalRun(scenario)
    for index, step_count in enumerate(STEP_COUNTS[-1:] if scenario.is_control else STEP_COUNTS):
        status = run.run_to_end(["--nodes", 1, *["--resume"] * (index > 0)], [*command, step_count])
        require(status == 0, f"the run of {step_count} steps has failed: {run.read_error()}")
    rows = run.read_files()["copies.txt"].decode().splitlines()
    wrong_rows = [row for step, row in enumerate(rows) if row != f"{step} {step % 2 == 0}"]
    return not wrong_rows, "a copy in each even step only", format_outcome(run, status, f"the rows {wrong_rows}")


run_scenario(check_copies)
