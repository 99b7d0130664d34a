"""Bug: A coordinator that loses many incoming packets keeps rank 0, and removes its healthy peers one after another.

Trigger: `reprise node` on 5 machines. In each epoch, node 0 drops the packets of one peer until that has lost its rank,
which is what a random loss of half of its packets does by chance. The control drops the packets of all peers.
"""

from typing import Any

from harness.machines import NetworkMachines
from harness.processes import poll_until, require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, MAX_RESTART_COUNT, TIMEOUT_SECONDS = 5, 10, 60


def check_recovery(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("large_frame_model.cpp", output="model"), "1000000"]
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--workers", 1, "--checkpoint-interval", 0], command)

    def read_newest_status() -> dict[str, Any]:
        return max(map(machines.read_status, range(NODE_COUNT)), key=lambda status: int(status["epoch"]))

    def drop_packets(condition: str) -> None:
        chain = f"chain input {{\ntype filter hook input priority 0;\niifname eth0 {condition} drop;\n}}"
        script = f"flush ruleset\ntable ip faults {{\n{chain}\n}}\n"
        run_checked(*machines.get_command_prefix(0), "nft", "-f", "-", input_text=script)

    def wait_for_epoch_after(epoch: int) -> dict[str, Any]:
        require(poll_until(lambda: read_newest_status()["epoch"] > epoch, TIMEOUT_SECONDS, 0.1), "no new epoch")
        return read_newest_status()

    status = wait_for_epoch_after(0)
    fault_counts = [0] * NODE_COUNT
    for _ in range(MAX_RESTART_COUNT):
        peer = min(reversed(status["workers"][1:]), key=fault_counts.__getitem__)
        fault_counts[peer] += 1
        drop_packets("" if scenario.is_control else f"ip saddr {machines.hosts[peer]}")
        status = wait_for_epoch_after(status["epoch"])
        if status["workers"][0] != 0:
            break
    return (
        status["workers"][0] != 0,
        f"another coordinator within {MAX_RESTART_COUNT} restarts",
        f"epoch {status['epoch']} on the nodes {status['workers']}",
    )


run_scenario(check_recovery)
