"""Bug: Nodes that restart with their `--overwrite` command delete the live run while its survivor is cut off.

Trigger: five machines with their own disks. Machine 4 is cut off, and the other four lose power and start the same
command again. The cut heals after 34 s. The control omits the cut.
"""

import time

from harness.machines import NetworkMachines
from harness.processes import poll_until, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

RESTARTED_NODES = [0, 1, 2, 3]


def run_steps(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp"), 600, 1]
    options = ["--overwrite", "--workers", 1, "--quiet"]
    machines = NetworkMachines(scenario, 5)
    for node in range(5):
        machines.start_node(node, options, command)
    wait_until(lambda: machines.get_acknowledged_position() > 0, "a checkpoint")
    machines.set_cut([4], RESTARTED_NODES, not scenario.is_control)
    machines.kill_nodes(RESTARTED_NODES)
    for node in RESTARTED_NODES:
        machines.start_node(node, options, command, f"restarted-{node}")

    def read_output() -> str:
        return "".join(machines.agents[node].output for node in RESTARTED_NODES)

    time.sleep(1)
    poll_until(read_output, 33)
    machines.set_cut([4], RESTARTED_NODES, False)
    statuses = wait_for_all(machines.agents.values(), 40)
    has_started_anew = "step 0 " in read_output()
    return (
        statuses == [0] * 5 and not has_started_anew,
        "status 0 on all nodes, from the checkpoint",
        f"statuses {statuses}, from {'step 0' if has_started_anew else 'the checkpoint'}",
    )


run_scenario(run_steps)
