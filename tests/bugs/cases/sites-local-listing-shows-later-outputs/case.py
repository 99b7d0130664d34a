"""Bug: Under `--output-location local`, a repeated listing has outputs that are launched only later (status 0).

Trigger: separate disks. `main` lists its output directory now and then, and rank 0's machine is lost. The fast-forward
of the new rank 0 finds the later outputs that its own machine has written. The control omits the loss.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

EXPECTED_LINE = "output counts 3 6 9"


def run_steps(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 3)
    cluster.start_nodes(["--output-location", "local"], [PYTHON, scenario.copy_source("model.py")])
    cluster.wait_for_line("saved")
    if not scenario.is_control:
        cluster.kill_node(0)
    status = cluster.wait_for_exit()
    last_line = cluster.read_lines()[-1]
    outcome = select_outcome(status == 0 and last_line == EXPECTED_LINE, status != 0)
    return outcome, EXPECTED_LINE, format_outcome(cluster, status, last_line)


run_scenario(run_steps)
