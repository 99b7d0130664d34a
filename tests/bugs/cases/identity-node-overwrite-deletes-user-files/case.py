"""Bug: `reprise node --overwrite` deletes files of the user that no run has created.

Trigger: `reprise node --run-directory . --overwrite` in a case directory that has a directory `diagnostics` and a file
`status.json` of the user, after one earlier run there. No fault. The control passes --resume instead.
"""

from pathlib import Path

from harness.processes import require, wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

USER_FILES = ["diagnostics/energy-2019.csv", "status.json"]


def run_steps(scenario: Scenario) -> Verdict:
    model = scenario.build_program("configurable_model.cpp")
    scenario.enter_directory("case")
    for name in USER_FILES:
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_text('{"value": 1}\n')
    program = [model, "steps=20", "request=1"]
    statuses = wait_for_all(scenario.start_nodes(3, "--run-directory", ".", "--", *program))
    require(statuses == [0] * 3, f"the first run ended with {statuses}")
    option = "--resume" if scenario.is_control else "--overwrite"
    statuses = wait_for_all(scenario.start_nodes(3, "--run-directory", ".", option, "--", *program))
    deleted_names = [name for name in USER_FILES if not Path(name).exists()]
    return not deleted_names, "no file of the user deleted", f"statuses {statuses}, deleted {deleted_names}"


run_scenario(run_steps)
