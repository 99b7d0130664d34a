"""Bug: The run directory gains one inode for each removal of a task's work file, and keeps them after the run.

Trigger: No fault. `main` removes a work file of one name in each of 3,000 steps. The control has 30 steps.
"""

from harness.processes import require
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MAX_ENTRY_COUNT = 1500


def check_growth(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario)
    command = [PYTHON, scenario.copy_source("model.py"), 30 if scenario.is_control else 3000]
    require(run.run_to_end(["--nodes", 1], command, 120) == 0, "the run has failed")
    entry_count = len(list(run.run_directory.rglob("*")))
    return entry_count <= MAX_ENTRY_COUNT, f"at most {MAX_ENTRY_COUNT} entries", entry_count


run_scenario(check_growth)
