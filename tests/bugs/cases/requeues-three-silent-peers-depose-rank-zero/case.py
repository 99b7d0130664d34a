"""Bug: The loss of three other machines moves rank 0 away from its healthy machine, which stops the run.

Trigger: nine machines with their own disks, of which only node 0 has the log that the program continues. Three other
machines become silent, one after another, within one checkpoint interval. In the control, two do.
"""

import signal

from harness.processes import list_process_tree, send_signal, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict, select_outcome


def run_steps(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp")]
    cluster = Cluster(scenario, 9)
    (cluster.get_working_directory(0) / "log.txt").write_text("row of the previous job\n")
    cluster.start_nodes(["--checkpoint-interval", 60], command)

    def is_running(epoch: int) -> bool:
        status = cluster.query_status(0)
        return (status["epoch"], status["state"]) == (epoch, "running")

    for epoch, index in enumerate([1, 2] if scenario.is_control else [1, 2, 3], 1):
        wait_until(lambda: is_running(epoch), f"epoch {epoch}")
        send_signal(list_process_tree(cluster.agents.pop(index).pid), signal.SIGSTOP)
    status = cluster.wait_for_exit(60)
    row_count = len(read_text(cluster.get_working_directory(0) / "log.txt").splitlines())
    outcome = select_outcome(status == 0 and row_count == 301, status == 1)
    return outcome, "status 0, 301 rows on node 0", format_outcome(cluster, status, f"{row_count} rows")


run_scenario(run_steps)
