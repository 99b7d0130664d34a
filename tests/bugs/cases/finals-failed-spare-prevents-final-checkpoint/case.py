"""Bug: A successful run has no final checkpoint if a spare fails while that is being saved.

Trigger: 2 nodes and 1 spare. The spare refuses the copies of the final checkpoint before the coordinator has seen its
end, as between the closing of a killed agent's sockets. The control has no fault.
"""

import os

from harness.processes import run_checked, wait_until
from harness.runs import Cluster
from harness.scenario import AGENT_PORT, Scenario, run_scenario
from harness.verdict import Verdict

SPARE_INDEX = 2


def check_final_checkpoint(scenario: Scenario) -> Verdict:
    gate_path = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path)
    cluster = Cluster(scenario, 3)
    cluster.start_nodes(["--spares", 1, "--checkpoint-interval", 600], [scenario.build_program("gated_end.cpp")])
    run_directory = cluster.get_disk(0) / "run"
    scenario.wait_for_named_checkpoint(run_directory, "first")
    wait_until(lambda: cluster.query_status(0)["spares"] == [SPARE_INDEX], "the spare")
    if not scenario.is_control:
        script = "add table inet cut; add chain inet cut input { type filter hook input priority 0; }; "
        script += f"add rule inet cut input tcp dport {AGENT_PORT + 1} reject with tcp reset"
        run_checked(*cluster.network.get_command_prefix(SPARE_INDEX), "nft", script)
    gate_path.touch()
    if not scenario.is_control and cluster.agents[0].poll(2) is None:
        cluster.kill_node(SPARE_INDEX)
    status = cluster.agents[0].poll(90)
    actual = status, [checkpoint["name"] for checkpoint in scenario.list_checkpoints(run_directory)][:1]
    return actual == (0, ["final"]), "status 0, and a final checkpoint", (actual, cluster.agents[0].error)


run_scenario(check_final_checkpoint)
