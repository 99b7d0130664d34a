"""Bug: A cut-off node of the previous command makes the run ignore `--resume-from`, with status 0.

Trigger: `reprise node` on 5 hosts. Node 4 is cut off, and the others recover. SIGTERM to those four. They are
started with `--resume-from step-100`, and the cut heals while they wait for node 4, whose agent never received the
stop.
"""

import time

from harness.processes import Process, require, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("configurable_model.cpp"), "steps=900", "print=10", "name=100", "sleep=1000"]
    site = Site(scenario, 5)

    def start_nodes(indices: list[int], *options: str) -> list[Process]:
        return site.start_nodes(site.names, "--workers", 1, *options, "--", *program, indices=indices)

    nodes = start_nodes([0, 1, 2, 3, 4])
    wait_until(lambda: "step 310 " in nodes[0].output, "the line of step 310", 30)
    site.filter_packets("wave5")
    wait_until(lambda: "epoch 2 starts" in nodes[0].error, "the recovery without node 4", 20)
    require(site.stop_commands(nodes[:4]) == [143] * 4, f"SIGTERM did not stop the run: {nodes[0].describe_result()}")
    if scenario.is_control:
        site.stop_commands(nodes[4:])
    nodes = start_nodes([0, 1, 2, 3, 4] if scenario.is_control else [0, 1, 2, 3], "--resume-from", "step-100")
    time.sleep(2)
    site.remove_filter("wave5")
    statuses = wait_for_all(nodes, 50)
    print(*[line for node in nodes for line in node.error.splitlines() if "waiting for nodes" not in line], sep="\n")
    first_lines = [node.output.splitlines()[0] for node in nodes if node.output]
    return (
        set(statuses) == {0} and first_lines[0].startswith("step 110 "),
        "status 0, and the line of step 110 first",
        f"statuses {statuses}, and {first_lines} first",
    )


run_scenario(run_steps)
