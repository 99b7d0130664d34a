"""Bug: A cut-off coordinator exits with status 0 while the other nodes repeat the run and rewrite its files.

Trigger: `reprise node` on 3 hosts. Rank 0 is the last to exit, and loses the data network just before that.

Control: It keeps the network.
"""

import os

from harness.processes import wait_for_all, wait_for_other_exits, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import read_text
from harness.verdict import Verdict

STEP_COUNT = 60


def count_rows() -> int:
    return len(read_text("log.txt").splitlines())


def check_statuses(scenario: Scenario) -> Verdict:
    marker = scenario.create_directory("direct") / "exit"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker.parent)
    command = [scenario.build_program("late_exit_model.cpp"), marker]
    scenario.enter_directory("work")
    site = Site(scenario, 3, is_shared=True)
    nodes = site.start_nodes(site.names, "--workers", 1, "--checkpoint-interval", 0, "--", *command)
    wait_until(lambda: count_rows() == STEP_COUNT, "the last step", 90)
    wait_for_other_exits(command[0])
    if not scenario.is_control:
        site.run_on_host("wave1", "ip link set eth1 down")
    marker.touch()
    if not scenario.is_control:
        # If the others were slow to exit, node 0 has no outcome and waits for them.
        nodes[0].wait_for_exit(15)
    statuses = wait_for_all(nodes[0 if scenario.is_control else 1:], 90)
    is_right = set(statuses) == {0} and count_rows() == STEP_COUNT and (scenario.is_control or nodes[0].status != 0)
    actual = f"{nodes[0].status} on node 0, {statuses}, and {count_rows()} rows"
    return is_right, f"status 0 on the majority only, and {STEP_COUNT} rows", actual


run_scenario(check_statuses)
