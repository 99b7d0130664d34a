"""Bug: A takeover ends with status 1, because an earlier recovery has recorded the run's own log as an original.

Trigger: on separate disks, `main` creates a log in append mode. Before the next checkpoint, the spare is restarted and
rank 0's program is killed. Rank 0's machine is lost before the repeat opens the log.

Control: The spare keeps running.
"""

import os
import signal

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict, select_outcome

OPTIONS = ["--spares", 1, "--checkpoint-interval", 0]


def check_scenario(scenario: Scenario) -> Verdict:
    gates = scenario.create_directory("gates")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gates)
    command = [scenario.build_program("program.cpp"), gates]
    cluster = Cluster(scenario, 4)
    (gates / "first").touch()
    cluster.start_nodes(OPTIONS, command)
    pid = int(wait_until(lambda: read_text(gates / "second.arrival"), "the task after the first row"))
    if not scenario.is_control:
        cluster.kill_node(3)
        cluster.start_node(3, OPTIONS, command)
        wait_until(lambda: "has joined as a spare" in cluster.read_log(0), "the return of the spare")
    for name in ["first", "first.arrival"]:
        (gates / name).unlink()
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: read_text(gates / "first.arrival"), "the repeat of the task before the first row")
    cluster.kill_node(0)
    for name in ["first", "second"]:
        (gates / name).touch()
    status = cluster.wait_for_exit()
    logs = [read_text(cluster.get_working_directory(index) / "history.log") for index in cluster.agents]
    outcome = select_outcome(status == 0 and set(logs) - {""} == {"row\n"}, status == 1)
    return outcome, "status 0, and one row", format_outcome(cluster, status, logs)


run_scenario(check_scenario)
