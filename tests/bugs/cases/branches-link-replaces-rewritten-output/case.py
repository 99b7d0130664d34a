"""Bug: A resume replaces a renamed output by a symbolic link to itself (status 0).

Trigger: The model writes latest.txt, another output, and latest.txt again. It renames that file and puts a link at its
path. The finished run is extended. There is no fault.

Control: There is no other output between the two versions.
"""

from harness.comparison import run_program
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    mode = "alone" if scenario.is_control else "other"
    first = run_program(scenario, [model, "0", mode], "--nodes 1")
    require(first.status == 0, f"the first run ended with status {first.status}")
    path = first.directory / "final.txt"
    expected = path.read_text()
    status = run_program(scenario, [model, "5", mode], "--nodes 1 --resume", previous=first).status
    actual = f"a link to {path.readlink()}" if path.is_symlink() else path.read_text()
    return (status, actual) == (0, expected), f"status 0 and {expected} in final.txt", f"status {status} and {actual}"


run_scenario(check_scenario)
