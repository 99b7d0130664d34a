"""Bug: A short run from an earlier checkpoint makes the later checkpoints impossible to resume (status 1).

Trigger: no fault. `main` reads an output every 5 steps. A run reaches step 20, is repeated from step 10 to step 17, and
is then extended from its checkpoint at step 20. The control omits the repetition.
"""

from harness.branching import Model
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_return(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    common = "name=10 latest=4 read=5"
    model.complete_run(case, "", f"{common} steps=20")
    if not scenario.is_control:
        model.complete_run(case, "--resume-from step-10", f"{common} steps=17")
    expected_line = model.run_reference(f"{common} steps=27")[0][-1]
    resumed = model.start_run(case, "--resume-from step-20", f"{common} steps=27").wait_for_exit()
    is_correct = resumed.status == 0 and resumed.output.splitlines()[-1] == expected_line
    return is_correct, expected_line, resumed.describe_result()


run_scenario(check_return)
