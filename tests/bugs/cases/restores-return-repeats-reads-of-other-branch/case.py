"""Bug: After a return to a later checkpoint, repeated code reads another branch's outputs (wrong answer, status 0).

Trigger: no fault. `main` reads an output every 5 steps. A run reaches step 20, a branch with another forcing runs from
step 10 to step 22, and the first run is extended from its checkpoint at step 20. In the control, the branch has the
same forcing.
"""

from harness.branching import Model
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_return(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    common = "fork=10 name=10 latest=4 read=5"
    model.complete_run(case, "", f"{common} forcing=1 steps=20")
    forcing = 1 if scenario.is_control else 2
    model.complete_run(case, "--resume-from step-10", f"{common} forcing={forcing} steps=22 last_name=10")
    extension = f"{common} forcing=1 steps=27"
    expected_line = model.run_reference(extension)[0][-1]
    resumed = model.start_run(case, "--resume-from step-20-forcing-1", extension).wait_for_exit()
    is_correct = resumed.status == 0 and resumed.output.splitlines()[-1] == expected_line
    return is_correct, expected_line, f"status {resumed.status}, {resumed.output.splitlines()[-1:]}"


run_scenario(check_return)
