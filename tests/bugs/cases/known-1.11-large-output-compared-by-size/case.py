"""Bug: Known bug 1.11: at a restart, an output above 1 MiB is compared only by size.

Trigger: separate disks. After SIGTERM, 7 bytes of a delivered output of 2 MiB are overwritten; then `--resume`. The
output of the control has 512 KiB.
"""

import signal

from harness.processes import ScenarioError, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    size = (512 if scenario.is_control else 2048) << 10
    cluster = Cluster(scenario, 3)
    options, command = ["--checkpoint-interval", "1"], [scenario.build_program("program.cpp"), str(size)]
    cluster.start_nodes(options, command)
    wait_until(lambda: cluster.get_checkpoint_position() > 100, "a checkpoint after the delivery")
    for agent in cluster.agents.values():
        agent.send_signal(signal.SIGTERM)
    if (status := cluster.wait_for_exit()) != 143:
        raise ScenarioError(f"SIGTERM gave status {status}")
    with open(cluster.get_working_directory(0) / "field.bin", "r+b") as file:
        file.write(b"corrupt")
    status = cluster.run_to_end([*options, "--resume"], command)
    is_intact = cluster.read_files(cluster.find_coordinator()).get("field.bin") == b"x" * size
    got = format_outcome(cluster, status, f"field.bin is {'restored' if is_intact else 'still corrupt'}")
    return status == 0 and is_intact, "status 0, field.bin is restored", got


run_scenario(check_scenario)
