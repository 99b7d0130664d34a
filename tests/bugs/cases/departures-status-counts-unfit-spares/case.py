"""Bug: The status calls the loss of any machine survivable while it reports the program's failure on all spares (M13).

Trigger: One active node and two spares on separate disks, of which only the active node has seed.txt. The active
node's machine is lost. In the control, all have the file.
Cause: EpochMember::create_status() passes unfit spares to find_survivable_losses() as nodes that can continue the run.
"""

import os

from harness.processes import wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_status(scenario: Scenario) -> Verdict:
    gate_path = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path)
    cluster = Cluster(scenario, 3)
    for index in range(3 if scenario.is_control else 1):
        (cluster.get_working_directory(index) / "seed.txt").write_text("7\n")
    command = [scenario.build_program("gated_model.cpp", "-DBUILD_NUMBER=1")]
    cluster.start_nodes(["--spares", 2, "--checkpoint-interval", 0.5], command)
    wait_until(cluster.get_checkpoint_position, "the first checkpoint")

    def count_unfit_nodes() -> int:
        return sum("error" in node for node in scenario.query_status(cluster.get_disk(0) / "run")["nodes"])

    wait_until(lambda: scenario.is_control or count_unfit_nodes() == 2, "the errors of both spares")
    position = cluster.get_checkpoint_position()
    wait_until(lambda: cluster.get_checkpoint_position() > position, "a further checkpoint")
    machine_count = cluster.query_status(0).get("survivable_losses", {}).get("machine_count", 0)
    cluster.kill_node(0)
    gate_path.touch()
    status = cluster.wait_for_exit()
    return (
        machine_count == 0 or status == 0,
        "no survivable loss, or status 0",
        f"{machine_count} survivable, and status {status}: {cluster.read_error()}",
    )


run_scenario(check_status)
