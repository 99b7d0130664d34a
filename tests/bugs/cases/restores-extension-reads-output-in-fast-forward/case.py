"""Bug: A finished run whose `main` reads its outputs cannot be extended (status 1, with a false cause).

Trigger: no fault. `main` reads an output every 5 steps. A run of 19 steps is extended to 30. The control requests a
checkpoint after step 19.
"""

from harness.branching import Model
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_extension(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    common = f"latest=3 read=5 name={19 if scenario.is_control else 15}"
    model.complete_run(case, "", f"{common} steps=19")
    expected_line = model.run_reference(f"{common} steps=30")[0][-1]
    resumed = model.start_run(case, "--resume", f"{common} steps=30").wait_for_exit()
    is_correct = resumed.status == 0 and resumed.output.splitlines()[-1] == expected_line
    return is_correct, expected_line, resumed.describe_result()


run_scenario(check_extension)
