"""Bug: `--resume-from` does not restore an output that `main` renamed or removed before it was written again.

Trigger: The model renames restart.txt to restart.old before each new version. A run of 50 steps is followed by one of
22 steps from the checkpoint of step 20. There is no fault.

Control: The model overwrites restart.txt without the rename.
"""

from harness.comparison import run_program, run_reference_program
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    policy = "overwrite" if scenario.is_control else "rename"
    command = [model, "22", "21", policy]
    expected = run_reference_program(scenario, command)
    first = run_program(scenario, [model, "50", "0", policy], "--nodes 2")
    require(first.status == 0, f"the first run ended with status {first.status}")
    actual = run_program(scenario, command, "--nodes 2 --resume-from spin-up", previous=first)
    return (
        (actual.status, actual.output, actual.files) == (0, expected.output, expected.files),
        f"status 0, {expected.output!r} and {expected.files}",
        f"status {actual.status}, {actual.output!r} and {actual.files} {actual.error[-200:]}",
    )


run_scenario(check_scenario)
