"""Bug: A branch finds an output of its checkpoint absent, because `main` removed a later version of it (status 0).

Trigger: The first run writes state.txt before and after the checkpoint, and removes it at its end. A branch reads it
two steps after the checkpoint. There is no fault.

Control: `main` does not remove the file.
"""

from harness.comparison import run_program
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    policy = "keep" if scenario.is_control else "remove"
    first = run_program(scenario, [model, "0", policy], "--nodes 2")
    require(first.status == 0, f"the first run ended with status {first.status}")
    actual = run_program(scenario, [model, "12", policy], "--nodes 2 --resume-from spin-up", previous=first)
    return (
        (actual.status, actual.output) == (0, "read 'step 5'\n"),
        "status 0 and the version of step 5",
        f"status {actual.status}, {actual.output!r} {actual.error[-200:]}",
    )


run_scenario(check_scenario)
