"""Bug: A checkpoint is acknowledged although the --checkpoint-directory of rank 0 lacks the other nodes' files.

Trigger: at the first start, no machine has mounted the shared file system. In the control, all have.
"""

from harness.machines import LoopbackMachines
from harness.processes import wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_start(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("configurable_model.cpp"), "steps=20", "name=10"]
    scenario.enter_directory("case")
    options = ["--workers", 1, "--checkpoint-directory", "../shared" if scenario.is_control else "shared"]
    nodes = LoopbackMachines(scenario, 3).start_commands("node", *options, "--", *command)
    statuses = wait_for_all(nodes, 60)
    is_refused = statuses == [1, 1, 1] and "--checkpoint-directory" in nodes[0].error
    is_right = statuses == [0, 0, 0] if scenario.is_control else is_refused
    return is_right, "an error unless the directory is shared", nodes[0].describe_result()


run_scenario(check_start)
