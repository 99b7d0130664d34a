"""Bug: A spare that lacks an input ends the run when it takes the rank of a lost node.

Trigger: With `--standby off`, no follower has tried the program there. In the control, the spare has the file.
Cause: The error of any active node's program was the outcome of the run.
"""

from harness.processes import poll_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from unfit_spare import UnequalCluster


def check_recovery(scenario: Scenario) -> Verdict:
    cluster = UnequalCluster(scenario, 4, "--spares", 1, "--standby", "off")
    position = cluster.get_checkpoint_position()
    cluster.kill_node(2)
    poll_until(lambda: cluster.agents[0].poll() is not None or cluster.get_checkpoint_position() > position + 300, 30)
    return cluster.finish_run(), "status 0 and all lines", cluster.read_error()


run_scenario(check_recovery)
