"""Bug: Promises: F13 (a lasting cut between two active nodes costs one restart and checkpoints continue), B3.

Trigger: `reprise node` on 20 machines, default settings; packets between node 0 and node 13 are dropped. No other
link is affected.
"""

import time

from harness.machines import NetworkMachines
from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT, CUT_NODE, OBSERVATION_SECONDS = 20, 13, 60


def check_checkpoints(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, [], [model, 1000000])
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 30), "no checkpoint before the cut")
    require(machines.read_status(0)["workers"] == list(range(NODE_COUNT)), "the ranks differ from the node indices")
    if not scenario.is_control:
        machines.set_cut([0], [CUT_NODE])
    time.sleep(3)  # A checkpoint whose reports had arrived may still be acknowledged.
    position = machines.get_acknowledged_position()
    line_count = read_text("node-0.stdout").count("\n")
    has_checkpoint = poll_until(lambda: machines.get_acknowledged_position() > position, OBSERVATION_SECONDS, 0.2)
    status = machines.read_status(0)
    step_count = 10 * (read_text("node-0.stdout").count("\n") - line_count)
    return (
        has_checkpoint,
        f"a new checkpoint within {OBSERVATION_SECONDS} s of the cut, after at most one restart",
        (
            f"{'a' if has_checkpoint else 'no'} new checkpoint while {step_count} steps ran, in epoch"
            f" {status['epoch']}; status message '{status['message']}'"
        ),
    )


run_scenario(check_checkpoints)
