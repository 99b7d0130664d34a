"""Bug: A recovery that interrupts the restoration after a takeover lists later outputs, with status 0.

Trigger: on separate disks, `main` lists a directory and removes an output. Rank 0's machine is lost, and the new rank
0's program is killed while it restores the outputs. The control omits the second fault.
"""

import os
import signal

from harness.processes import get_arguments, list_process_tree, poll_until, require, send_signal
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINES = ["the listing had 1 entries"]


def check_scenario(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    cluster = Cluster(scenario, 3)
    program = scenario.build_program("program.cpp")
    cluster.start_nodes([], [program, gate])
    cluster.wait_for_line("saved")
    cluster.kill_node(0)

    def find_restoring_node() -> int:
        return next((index for index in (1, 2) if any(cluster.get_working_directory(index).glob("dumps/tile-*"))), 0)

    coordinator = poll_until(find_restoring_node, 100, 0.001)
    require(coordinator, "no node has restored an output")
    if not scenario.is_control:
        pids = list_process_tree(cluster.agents[coordinator].pid)
        send_signal([pid for pid in pids if get_arguments(pid)[1:] == [str(gate)]], signal.SIGKILL)
    gate.touch()
    status = cluster.wait_for_exit(100)
    lines = cluster.read_lines()[-1:]  # A killed machine may not have recorded its last line.
    return status == 0 and lines == EXPECTED_LINES, EXPECTED_LINES, format_outcome(cluster, status, lines)


run_scenario(check_scenario)
