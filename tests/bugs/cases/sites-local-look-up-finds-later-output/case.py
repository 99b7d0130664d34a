"""Bug: Under `--output-location local`, a recovery finds outputs that the program has not launched yet (status 0).

Trigger: separate disks. After the last checkpoint, `main` tests whether an output exists, and then launches it.
Rank 0's machine is lost, and its successor finds its own files of the failed epoch. The control omits the loss.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

EXPECTED_LINE = "new members 0 1 2 3 4 5"


def run_steps(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 3)
    options = ["--output-location", "local", "--checkpoint-interval", 600]
    cluster.start_nodes(options, [PYTHON, scenario.copy_source("model.py")])
    cluster.wait_for_line("step 8")
    if not scenario.is_control:
        cluster.kill_node(0)
    status = cluster.wait_for_exit()
    last_line = cluster.read_lines()[-1]
    outcome = select_outcome(status == 0 and last_line == EXPECTED_LINE, status != 0)
    return outcome, EXPECTED_LINE, format_outcome(cluster, status, last_line)


run_scenario(run_steps)
