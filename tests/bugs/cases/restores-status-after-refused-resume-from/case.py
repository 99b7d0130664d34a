"""Bug: After a refused `--resume-from`, `reprise status` names that checkpoint as the last acknowledged one.

Trigger: a finished run is resumed from step 10 with another forcing, which is refused. The control omits that command.
"""

from harness.branching import Model
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_status(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    model.complete_run(case, "", "steps=30 name=10")
    if not scenario.is_control:
        refused = model.start_run(case, "--resume-from step-10", "steps=30 name=10 forcing=1").wait_for_exit()
        require(refused.status == 1, f"the resume was not refused: {refused.describe_result()}")
    expected_position = scenario.list_checkpoints(case / "run")[0]["position"]
    position = scenario.query_status(case / "run")["last_acknowledged_position"]
    return position == expected_position, expected_position, position


run_scenario(check_status)
