"""Bug: A new rank 0 sees a file that the user had deleted on every machine before the program first used it.

Trigger: The marker `skip-report` is in the working directory of each of three machines at the start. The user deletes
it during the run, and the machine of rank 0 is lost. The script finds the marker, and ends with status 0 and no report.

Control: No machine is lost.
"""

import time

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_report(scenario: Scenario) -> Verdict:
    script = f"{PYTHON} {scenario.copy_source('model.py')} 50 0; test -e skip-report || echo done > report"
    cluster = Cluster(scenario, 3, {"skip-report": "until the review\n"})
    cluster.start_nodes(["--checkpoint-interval", "0.3"], ["bash", "-c", script])
    wait_until(cluster.get_checkpoint_position, "a checkpoint")
    for index in range(3):
        (cluster.get_working_directory(index) / "skip-report").unlink()
    time.sleep(1.5)
    if not scenario.is_control:
        cluster.kill_node(0)
    status = cluster.wait_for_exit()
    names = sorted(cluster.read_files(cluster.find_coordinator()))
    return (status, names) == (0, ["report"]), "status 0, ['report']", format_outcome(cluster, status, names)


run_scenario(check_report)
