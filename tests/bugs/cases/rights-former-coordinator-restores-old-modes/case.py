"""Bug: When rank 0 returns to a machine, files that `main` has made private meanwhile are readable by all again.

Trigger: separate disks. Machine 0 fails and returns as a spare. The program changes the modes of its files, or replaces
them, and then the second machine of rank 0 is lost. The control has no second fault.
Cause: only the writer noted such changes, so machine 0 took the modes of its outdated files for the user's.
"""

import os

from harness.processes import require, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINE = "modes 600 600 600 700 700"


def check_modes(scenario: Scenario) -> Verdict:
    os.umask(0o022)
    gates = scenario.create_directory("gates")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gates)
    cluster = Cluster(scenario, 4)
    options, command = ["--spares", 1], [PYTHON, scenario.copy_source("model.py"), gates]
    cluster.start_nodes(options, command)
    cluster.wait_for_line("phase 1")
    cluster.kill_node(0)
    (gates / "1").touch()
    cluster.wait_for_line("phase 2")
    cluster.start_node(0, options, command)

    def has_spare() -> bool:
        status = cluster.query_status(cluster.find_coordinator())
        return 0 in status["spares"] and status["is_membership_settled"]

    wait_until(has_spare, "the return of node 0")
    if not scenario.is_control:
        cluster.kill_node(cluster.find_coordinator())
    (gates / "2").touch()
    status = cluster.wait_for_exit()
    require(status != 0 or scenario.is_control or cluster.find_coordinator() == 0, "node 0 has not got rank 0")
    line = cluster.read_lines()[-1]
    return (status, line) == (0, EXPECTED_LINE), EXPECTED_LINE, format_outcome(cluster, status, line)


run_scenario(check_modes)
