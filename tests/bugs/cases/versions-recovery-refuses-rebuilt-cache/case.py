"""Bug: A recovery refuses a file that a task has created, if the task has also replaced the file's directory.

Trigger: The program finds no cache/table.txt. A task builds cache.new and renames
it over the empty directory `cache`. The program is then killed.

Control: The task writes the file into the existing directory.
"""

import os

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

EXPECTED_LINES = ["start", "built", "sum 42"]


def check_recoveries(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    failures = []
    for method in ["write"] if scenario.is_control else ["rename"]:
        marker = scenario.create_directory("direct") / method
        os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
        run = LocalRun(scenario)
        (run.working_directory / "cache").mkdir()
        run.start_launcher(["--nodes", 2, "--checkpoint-interval", 0], [*command, method])
        run.wait_for_line("built")
        scenario.signal_program(run.run_directory, 0)
        marker.touch()
        status = run.wait_for_exit()
        if (status, run.read_lines()) != (0, EXPECTED_LINES):
            failures.append(f"{method}: {format_outcome(run, status, run.read_lines())}")
    return select_outcome(not failures, all("status 1" in text for text in failures)), EXPECTED_LINES, failures


run_scenario(check_recoveries)
