"""Bug: If the program ends while the coordinator is cut off, and the other nodes have no quorum, they wait for ever.

Trigger: `reprise node` on 3 machines with separate disks. Rank 0 is the last to exit. Just before that it is cut off,
and node 2 loses power. The cut heals once the coordinator has exited with its unconfirmed success.

Control: Node 2 stays, so the two others finish the run.
"""

import os

from harness.processes import kill_all, require, wait_for_other_exits, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import read_text
from harness.verdict import Verdict

STEP_COUNT = 60


def check_exit(scenario: Scenario) -> Verdict:
    marker = scenario.create_directory("direct") / "exit"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker.parent)
    command = [scenario.build_program("late_exit_model.cpp"), marker]
    scenario.enter_directory("work")
    site = Site(scenario, 3)
    options = ["--workers", 1, "--checkpoint-interval", 0, "--failure-timeout", 4]
    nodes = site.start_nodes(site.names, *options, "--", *command)
    wait_until(lambda: len(read_text(site.disks["wave1"] / "log.txt").splitlines()) == STEP_COUNT, "the last step", 90)
    wait_for_other_exits(command[0])
    site.run_on_host("wave1", "ip link set eth1 down")
    if not scenario.is_control:
        kill_all(nodes[2:])
    marker.touch()
    # If the others were slow to exit, node 0 has no outcome, and finishes the run with them after the cut.
    has_exited = nodes[0].poll(15) is not None
    require(nodes[0].poll() != 0, "the cut-off coordinator has reported a success")
    if not scenario.is_control:
        wait_until(lambda: "waiting for nodes" in nodes[1].error, "the wait of node 1", 90)
    site.run_on_host("wave1", "ip link set eth1 up")
    status = nodes[1].poll(60)
    expected = 143 if has_exited and not scenario.is_control else 0
    return status == expected, f"status {expected} on node 1", f"status {status}"


run_scenario(check_exit)
