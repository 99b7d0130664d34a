"""Bug: A resume from one branch's checkpoint reads the output of another branch (wrong answer, status 0).

Trigger: no fault. Two branches of one spin-up each request a checkpoint with a name of their own after step 20. The
first branch is then extended from its checkpoint. In the control, the second branch requests none.
"""

from harness.branching import Model
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_branches(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    common = "fork=10 name=10 latest=10 read=25"
    model.complete_run(case, "", f"{common} forcing=1 steps=20")
    last_name = 10 if scenario.is_control else 20
    model.complete_run(case, "--resume-from step-10", f"{common} forcing=2 steps=20 last_name={last_name}")
    extension = f"{common} forcing=1 steps=27"
    expected_lines, _ = model.run_reference(extension)
    resumed = model.start_run(case, "--resume-from step-20-forcing-1", extension).wait_for_exit()
    lines = resumed.output.splitlines()
    return (resumed.status, lines) == (0, expected_lines), expected_lines, f"status {resumed.status}, {lines}"


run_scenario(check_branches)
