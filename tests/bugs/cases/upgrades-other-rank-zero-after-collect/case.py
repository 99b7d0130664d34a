"""Bug: After `reprise collect` of a stopped run, a resume without the machine of rank 0 stops with status 1.

Trigger: separate disks, `--output-location local`. A stopped run is collected on the machine of rank 0, which is then
lost, so that rank 0 cannot return to it. The program rotates its restart file. The control does not collect.
"""

import os
import signal

from harness.processes import require, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict, select_outcome


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("rotating_model.cpp"), 120]
    expected = scenario.run_sequential(program).output
    site = Site(scenario, 5)
    options = ["--quiet", "--workers", 1, "--output-location", "local"]
    os.environ["PAUSE_STEP"] = "70"
    nodes = site.start_nodes(site.names[:4], *options, "--", *program)
    wait_until(lambda: "paused" in nodes[0].error, "step 70")
    for node in nodes:
        site.send_signal(node, signal.SIGINT)
    wait_for_all(nodes)
    del os.environ["PAUSE_STEP"]
    if not scenario.is_control:
        statuses = wait_for_all(site.start_nodes(site.names[:4], command="collect"))
        require(statuses == [0] * 4, f"reprise collect has the statuses {statuses}")
    nodes = site.start_nodes(site.names[1:], *options, "--resume", "--", *program)
    statuses = wait_for_all(nodes, 60)
    output = "".join(node.output for node in nodes)
    return (
        select_outcome((statuses, output) == ([0] * 4, expected), statuses[0] == 1),
        f"status 0 and {expected.split()}",
        f"the statuses {statuses} and {output.split()}: {nodes[0].describe_result()}",
    )


run_scenario(run_steps)
