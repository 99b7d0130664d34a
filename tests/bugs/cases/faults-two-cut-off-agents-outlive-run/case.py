"""Bug: Promise: F26 (no agent outlives the run: a node that returns after the end exits with 143 after 10 s of refused
connections).

Trigger: `reprise node` on 5 machines, `--rejoin-timeout 10`. Nodes 3 and 4 are cut off together, the others finish, and
the cut heals. The control cuts off one.

The control cuts off one.
"""


from harness.machines import NetworkMachines
from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, EXIT_TIMEOUT_SECONDS = 5, 70


def check_exits(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), "1000", "0"]
    cut_nodes = [4] if scenario.is_control else [3, 4]
    other_nodes = [node for node in range(NODE_COUNT) if node not in cut_nodes]
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--rejoin-timeout", "10"], command)
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 15), "no checkpoint")
    machines.set_cut(cut_nodes, other_nodes)
    require(
        poll_until(lambda: all(machines.agents[node].poll() == 0 for node in other_nodes), 35),
        "the majority did not finish",
    )
    machines.set_cut(cut_nodes, other_nodes, False)
    poll_until(lambda: all(machines.agents[node].poll() is not None for node in cut_nodes), EXIT_TIMEOUT_SECONDS)
    statuses = [machines.agents[node].poll() for node in cut_nodes]
    return (
        statuses == [143] * len(cut_nodes),
        "status 143 on each returning node after about 10 s of refused connections",
        (
            f"statuses {statuses} at most {EXIT_TIMEOUT_SECONDS} s after the cut has healed;"
            f" {machines.read_status(4)['message'][:60]}"
        ),
    )


run_scenario(check_exits)
