"""Bug: Nothing reports a spare that lacks an input, until a failure gives it a rank and it ends the run.

The status must name the cause, and the spare must count again once the user has copied the file.
Trigger: The spare's disk lacks seed.txt. In the control, it has the file.
Cause: A spare counted as ready once its follower had failed three times.
"""

from harness.processes import poll_until, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from unfit_spare import UnequalCluster


def check_spare(scenario: Scenario) -> Verdict:
    cluster = UnequalCluster(scenario, 4, "--spares", 1)

    def read_error() -> str:
        return str(scenario.query_status(cluster.get_disk(0) / "run")["nodes"][3].get("error", ""))

    if not scenario.is_control and not poll_until(lambda: "cannot read seed.txt" in read_error(), 30):
        return False, "the cause in the status", read_error()
    cluster.input_path.write_text("7\n")
    wait_until(lambda: not read_error(), "the return of the spare")
    cluster.kill_node(2)
    wait_until(lambda: 3 in cluster.query_status(0)["workers"], "the rank of node 3")
    return cluster.finish_run(), "status 0 and all lines", cluster.read_error()


run_scenario(check_spare)
