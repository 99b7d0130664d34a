"""Bug: After a refused index launch, the next one writes to the refused launch's paths. The status is 0.

Trigger: the refused launch has the output `member_{}/result.txt`, where `main` has created the links `member_N`.
`TaskOutputs::point_paths_` keeps its entries, and the next launch gets the same positions.

Control: no launch is refused.
"""

from harness.comparison import run_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_FILES = {f"year/{member}/result.txt": b"1\n" for member in range(2)}
EXPECTED_FILES |= {f"summary_{member}.txt": b"2\n" for member in range(2)}


def check_outputs(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), *([] if scenario.is_control else ["refuse"])]
    result = run_program(scenario, command, "--nodes 2")
    files = {path: content for path, content in result.files.items() if path.endswith(".txt")}
    is_expected = result.status == 0 and files == EXPECTED_FILES
    return is_expected, f"status 0, {EXPECTED_FILES}", f"status {result.status}, {files} {result.error[-200:]}"


run_scenario(check_outputs)
