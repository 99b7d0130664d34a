"""Bug: After a takeover, a second recovery gets an output's size for the previous job's file, with status 0.

Trigger: Separate disks all have restart.txt. `main` gets its size. A task, `main` and a task then write it.
Rank 0's machine is lost, and then the new rank 0's program is killed. The control omits the second fault.
"""

import os
import signal

from harness.processes import list_process_tree, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_recovery(scenario: Scenario) -> Verdict:
    barrier = scenario.create_directory("barrier")
    os.environ["REPRISE_DIRECT_PATHS"] = str(barrier)
    cluster = Cluster(scenario, 4, {"restart.txt": "old\n"})
    cluster.start_nodes(["--checkpoint-interval", 1000], [PYTHON, scenario.copy_source("model.py"), barrier])
    wait_until((barrier / "reached-1").exists, "the first barrier")
    cluster.kill_node(0)
    (barrier / "open-1").touch()
    wait_until((barrier / "reached-2").exists, "the second barrier")

    def find_restoring_program() -> int | None:
        for index, agent in cluster.agents.items():
            pids = cluster.query_status(index).get("pids", [])
            is_restored = cluster.read_files(index).get("restart.txt") == b"new state\n"
            if is_restored and pids and pids[0] in list_process_tree(agent.pid):
                return int(pids[0])
        return None

    pid = wait_until(find_restoring_program, "the restoration of the output")
    if not scenario.is_control:
        os.kill(pid, signal.SIGKILL)
    (barrier / "open-2").touch()
    status = cluster.wait_for_exit()
    expected, actual = "status 0, ['initial size 4']", format_outcome(cluster, status, cluster.read_lines())
    return select_outcome(actual == expected, status == 1), expected, actual


run_scenario(check_recovery)
