"""Bug: After a takeover, a second recovery finds no output where the first run has found one, with status 0.

Trigger: on separate disks, `main` looks up an output, and a task writes it again directly after a checkpoint. Rank 0's
machine is lost, and later the new rank 0's program is killed. The control omits the second fault.
"""

import os
import signal

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

EXPECTED_LINES = ["the size was 5"]


def check_scenario(scenario: Scenario) -> Verdict:
    gates = scenario.create_directory("gates")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gates)
    cluster = Cluster(scenario, 3)
    cluster.start_nodes(["--checkpoint-interval", 0], [scenario.build_program("program.cpp"), gates])
    wait_until(lambda: read_text(gates / "first.arrival"), "the task after the first checkpoint")
    cluster.kill_node(0)
    (gates / "first").touch()
    pid = int(wait_until(lambda: read_text(gates / "second.arrival"), "the task after the second checkpoint"))
    if not scenario.is_control:
        os.kill(pid, signal.SIGKILL)
    (gates / "second").touch()
    status = cluster.wait_for_exit(100)
    lines = cluster.read_lines()
    return status == 0 and lines == EXPECTED_LINES, EXPECTED_LINES, format_outcome(cluster, status, lines)


run_scenario(check_scenario)
