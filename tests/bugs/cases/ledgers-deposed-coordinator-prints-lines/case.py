"""Bug: A coordinator that is cut off from a majority of spares goes on printing, also after a new epoch has started.

It removes the silent spares from its children, and the confirmation of the remaining ones is no quorum. Its successor
prints the same lines.

Trigger: `reprise node` on 3 machines, of which 2 are spares. Node 0 is cut off.

Control: No machine is a spare.
"""

import time

from harness.machines import NetworkMachines
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT = 3, 700


def check_late_lines(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("step_printing_model.cpp"), STEP_COUNT]
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--workers", 1, "--spares", 0 if scenario.is_control else 2], command)
    wait_until(lambda: machines.get_acknowledged_position() > 0, "a checkpoint")
    machines.set_link_state(0, "down")
    time.sleep(0.7)  # Lines that were confirmed before the cut may still appear.
    early_line_count = len(machines.agents[0].output.splitlines())
    statuses = wait_for_all([machines.agents[1], machines.agents[2]], 90)
    late_lines = machines.agents[0].output.splitlines()[early_line_count:]
    successor_lines = (machines.agents[1].output + machines.agents[2].output).splitlines()
    repeated_lines = [line for line in late_lines if line in successor_lines]
    return (
        statuses == [0, 0] and not repeated_lines,
        "status 0, and no line from both the successor and the node that was already cut off",
        f"the statuses {statuses} and {len(repeated_lines)} such lines: {repeated_lines[:1] + repeated_lines[-1:]}",
    )


run_scenario(check_late_lines)
