"""Bug: After a takeover, a second recovery lists an output that the program writes only later, with status 0.

Trigger: on separate disks, `main` lists a directory, and tasks later write one path in it twice, with another output in
between. Rank 0's machine is lost, and then the new rank 0's program is killed. The control omits the second fault.
"""

import os
import signal

from harness.processes import list_process_tree, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINES = ["saved", "the listing had 1 entries"]


def check_scenario(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    cluster = Cluster(scenario, 3)
    cluster.start_nodes([], [scenario.build_program("program.cpp"), gate])
    cluster.wait_for_line("saved")
    cluster.kill_node(0)

    def find_restoring_program() -> int | None:
        for index in (1, 2):
            pids = cluster.query_status(index).get("pids", [])
            is_restored = (cluster.get_working_directory(index) / "dumps/restart.txt").exists()
            if is_restored and pids and pids[0] in list_process_tree(cluster.agents[index].pid):
                return int(pids[0])
        return None

    pid = wait_until(find_restoring_program, "the restoration of the outputs")
    if not scenario.is_control:
        os.kill(pid, signal.SIGKILL)
    gate.touch()
    status = cluster.wait_for_exit()
    lines = cluster.read_lines_after_takeover("saved")
    return (status, lines) == (0, EXPECTED_LINES), f"status 0, {EXPECTED_LINES}", format_outcome(cluster, status, lines)


run_scenario(check_scenario)
