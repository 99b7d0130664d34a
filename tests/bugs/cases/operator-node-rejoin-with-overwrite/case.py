"""Bug: Restarting crashed nodes with "the same command" erases the live run's copies if that command has --overwrite.

Trigger: 7 `reprise node ... --overwrite`, the only way to reuse a directory. The processes of nodes 2, 3 and 4 get
SIGKILL; their disks are intact. The operator starts the same command again on them, as docs/running.md says.
"""

import signal
import time

from harness.processes import stop_all, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=600", "name=100", "print=100", "sleep=500"]
    expected = scenario.run_sequential([*program, "sleep=0"]).output.splitlines()[-1]
    arguments = ["--run-directory", "disk-{index}", *([] if scenario.is_control else ["--overwrite"]), "--", *program]
    nodes = scenario.start_nodes(7, *arguments)
    wait_until(lambda: "step 300 " in nodes[0].output, "the line of step 300", 30)
    # The processes of three machines crash, and their disks are intact. The same command is started again.
    victims = [2, 3, 4]
    stop_all([nodes[index] for index in victims], signal.SIGKILL)
    time.sleep(1)
    for index, node in zip(victims, scenario.start_nodes(7, *arguments, indices=victims)):
        nodes[index] = node
    statuses = wait_for_all(nodes, 45)
    is_correct = statuses == [0] * 7 and expected in "".join(node.output for node in nodes)
    return is_correct, f"status 0 and {expected!r}", f"node 0: {nodes[0].describe_result()}"


run_scenario(run_steps)
