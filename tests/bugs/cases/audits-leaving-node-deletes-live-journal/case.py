"""Bug: A node that leaves after SIGTERM deletes the journal of the run that goes on.

Every exiting agent removes `.reprise-files-*` from the working directory, unless it holds a version. The first change
of a file by rank 0 then ends the run with status 1.

Trigger: The working directory is shared, and the run directories are local. The spare of 4 nodes gets SIGTERM.

Control: It gets SIGKILL.
"""

import signal

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--spares", 1, "--checkpoint-interval", 0.3, "--failure-timeout", 2]


def check_result(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 4, {"restart.txt": "1000\n"}, is_working_directory_shared=True)
    cluster.start_nodes(OPTIONS, [scenario.build_program("model.cpp")])
    wait_until(lambda: cluster.get_checkpoint_position() > 30, "a checkpoint after 30 steps")
    cluster.agents.pop(3).send_signal(signal.SIGKILL if scenario.is_control else signal.SIGTERM)
    status = cluster.wait_for_exit(25)
    result = (cluster.read_lines(), cluster.read_files(0).get("restart.txt"))
    expected = (["level 1300"], b"1300\n")
    return status == 0 and result == expected, f"status 0, {expected}", format_outcome(cluster, status, result)


run_scenario(check_result)
