"""Bug: The run directory kept a note for each scratch file that a task had locked or appended to, without a bound.

Trigger: 5,000 tasks each create, lock and remove a file with a new name. The control omits the lock.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MAX_ENTRY_COUNT = 4000


def check_journal(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario)
    status = run.run_to_end(["--nodes", 1], [PYTHON, scenario.copy_source("model.py"), int(not scenario.is_control)])
    entry_count = len(list((run.run_directory / "file-versions").rglob("*")))
    outcome = format_outcome(run, status, f"{entry_count} entries")
    return status == 0 and entry_count <= MAX_ENTRY_COUNT, f"at most {MAX_ENTRY_COUNT} entries", outcome


run_scenario(check_journal)
