"""Bug: a task does not find the output of an earlier launch, and the run succeeds without the rows of that file.

Trigger: each task continues `history.txt` if it exists. The first one looks for it after the launch of its output,
and the program declares the next version while that output is unpublished.
In the control, the first task does not look.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_history(scenario: Scenario) -> Verdict:
    markers = scenario.create_directory("markers")
    command = ["env", f"REPRISE_DIRECT_PATHS={markers}", scenario.reprise, "run", "--quiet", "--run-directory", "run"]
    command += ["--nodes", "1", "--workers", "2", "--", PYTHON, scenario.copy_source("history.py"), str(markers)]
    directory = scenario.create_directory("work")
    result = scenario.start_process([*command, "control" if scenario.is_control else "trigger"], directory)
    require(result.wait_for_exit(100).status == 0, result.describe_result())
    rows = read_text(directory / "history.txt").split()
    return rows == ["0", "1"], "the rows ['0', '1']", rows


run_scenario(check_history)
