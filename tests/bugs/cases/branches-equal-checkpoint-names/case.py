"""Bug: Two kept checkpoints have one name, so the older one cannot be selected.

Trigger: three branches end after equal numbers of tasks. The control has two.
"""

from harness.branching import Model
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ARGUMENTS = "steps=15 name=10 fork=10"


def check_selection(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    model.complete_run(case, "--keep-checkpoints 9", ARGUMENTS)
    for forcing in [1] if scenario.is_control else [1, 2]:
        model.complete_run(case, "--resume-from step-10", f"{ARGUMENTS} forcing={forcing}")
    name = [entry["name"] for entry in scenario.list_checkpoints(case / "run") if entry["kind"] == "final"][-1]
    resumed = model.start_run(case, f"--resume-from {name}", ARGUMENTS).wait_for_exit()
    return resumed.status == 0, f"a resume of the first branch from {name}", resumed.describe_result()


run_scenario(check_selection)
