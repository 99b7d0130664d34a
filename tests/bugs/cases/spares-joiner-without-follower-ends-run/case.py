"""Bug: With `--standby off`, a machine that joins without an input ends the run, instead of being told the cause.

Trigger: `reprise node --join` on a machine to which an input has not been copied. In the control, it has the file.
Cause: The error of any active node's program was the outcome of the run.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Outcome, Verdict
from unfit_spare import UnequalCluster


def check_join(scenario: Scenario) -> Verdict:
    cluster = UnequalCluster(scenario, 3, "--standby", "off")
    cluster.start_node(3, cluster.options, cluster.command)
    if scenario.is_control:
        wait_until(lambda: 3 in cluster.query_status(0)["workers"], "the rank of node 3")
        return cluster.finish_run(), "status 0 and all lines", cluster.read_error()
    joiner = cluster.agents.pop(3).wait_for_exit(60)
    outcome = cluster.finish_run()
    if outcome == Outcome.PASSES and (joiner.status != 1 or "cannot read seed.txt" not in joiner.error):
        outcome = Outcome.FAILS
    return outcome, "all lines, and status 1 with the cause on node 3", joiner.describe_result()


run_scenario(check_join)
