"""Bug: A named checkpoint that a branch has passed does not get its outputs back (wrong files, status 0).

Trigger: no fault. A run reaches the named checkpoint at step 20. A branch with another forcing runs from step 10 to
step 22, and the first run is extended from its checkpoint. In the control, the branch ends at step 18.
"""

from harness.branching import Model, select_files
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_return(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    common = "fork=10 name=10 file=1"
    model.complete_run(case, "", f"{common} forcing=1 steps=20")
    step_count = 18 if scenario.is_control else 22
    model.complete_run(case, "--resume-from step-10", f"{common} forcing=2 last_name=10 steps={step_count}")
    extension = f"{common} forcing=1 steps=27"
    _, expected_files = model.run_reference(extension)
    resumed = model.start_run(case, "--resume-from step-20-forcing-1", extension).wait_for_exit()
    files = select_files(read_tree(case))
    actual = f"status {resumed.status}, {describe_difference(expected_files, files)}"
    return resumed.status == 0 and files == expected_files, "status 0, equal files", actual


run_scenario(check_return)
