"""Bug: The `--keep-checkpoints` of a refused resume stays, so that the next resume deletes kept checkpoints (P2, P6).

Trigger: a run keeps 20 checkpoints. Another case's command, with `--keep-checkpoints 1`, is refused in its run
directory. Then the run is extended without the option. The control omits the refused command.
Cause: create_first_history() stores the count before the program has matched a checkpoint.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --workers 1"


def check_retention(scenario: Scenario) -> Verdict:
    program = scenario.build_program("storm_model.cpp")
    case = scenario.create_directory("case")

    def list_names() -> set[str]:
        return {entry["name"] for entry in scenario.list_checkpoints(case / "run")}

    run = scenario.complete_run(f"{OPTIONS} --keep-checkpoints 20", [program, 60, 1], case)
    require(run.status == 0, f"the first run failed: {run.describe_result()}")
    expected_names = list_names()
    if not scenario.is_control:
        other_command = [scenario.build_program("branching_model.cpp"), "steps=100"]
        run = scenario.complete_run(f"{OPTIONS} --resume --keep-checkpoints 1", other_command, case)
        require(run.status == 1 and list_names() == expected_names, f"no refusal: {run.describe_result()}")
    run = scenario.complete_run(f"{OPTIONS} --resume", [program, 80, 1], case)
    require(run.status == 0, f"the extension failed: {run.describe_result()}")
    missing_names = sorted(expected_names - list_names())
    return not missing_names, "all earlier checkpoints", f"the deletion of {missing_names}"


run_scenario(check_retention)
