"""Bug: `reprise status` shows the earlier command's state once a directory of `reprise run` is resumed under `reprise
node`.

Trigger: a spin-up under `reprise run`; then `reprise node --resume` (as under mpirun) in the same directory, which
fails. No fault.
"""

import json

from harness.processes import require, wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "name=100", "sleep=300", "silent=1"]
    if scenario.is_control:
        statuses = wait_for_all(scenario.start_nodes(3, "--run-directory", "run", "--", *program, "steps=100"))
    else:
        statuses = [
            scenario.run_reprise("run", "--nodes", 3, "--run-directory", "run", "--", *program, "steps=100").status
        ]
    require(set(statuses) == {0}, f"the first run ended with {statuses}")
    # The extension runs under `reprise node`, as under mpirun, and fails with the status 3.
    nodes = scenario.start_nodes(3, "--run-directory", "run", "--resume", "--", *program, "steps=300", "exit=3")
    require(wait_for_all(nodes) == [3] * 3, f"the extension did not end with status 3: {nodes[0].describe_result()}")
    status = json.loads(scenario.run_reprise("status", "--json", "--run-directory", "run").output)
    summary = (status["state"], status["last_acknowledged_position"])
    return summary == ("failed", 9600), "the state and position ('failed', 9600)", summary


run_scenario(run_steps)
