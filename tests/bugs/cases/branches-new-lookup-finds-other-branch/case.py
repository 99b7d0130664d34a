"""Bug: A branch reads an output that only another branch has written, and at a later step (status 0).

Trigger: The first run writes alarm.txt in step 15 without looking for it. A branch from step 10, which never writes
that file, looks for it in step 12. There is no fault.

Control: The first run looks for the file in step 12 too.
"""

from harness.comparison import run_program
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    first = run_program(scenario, [model, "15", "12" if scenario.is_control else "0", "main"], "--nodes 2")
    require(first.status == 0, f"the first run ended with status {first.status}")
    actual = run_program(scenario, [model, "0", "12", "main"], "--nodes 2 --resume-from spin-up", previous=first)
    return (
        (actual.status, actual.output) == (0, "-1\n"),
        "status 0 and -1, which stands for an absent file",
        f"status {actual.status}, {actual.output!r} {actual.error[-200:]}",
    )


run_scenario(check_scenario)
