"""Bug: The outputs of a finished branch have no copies during the next one, and are lost with rank 0's machine.

Trigger: On separate disks, a run finishes, `--resume-from` starts another scenario, and node 0 receives SIGTERM. In the
control, node 2 does.
"""

import signal
import struct
from pathlib import Path

from harness.processes import require, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

SLEEP_TABLE = Path("/dev/shm/microseconds")
OPTIONS = ["--checkpoint-interval", 0.5]


def check_outputs(scenario: Scenario) -> Verdict:
    model = scenario.build_program("year.cpp")
    cluster = Cluster(scenario, 4)
    SLEEP_TABLE.write_bytes(bytes(8))
    require(cluster.run_to_end(OPTIONS, [model, 50, "calm"]) == 0, "the first invocation failed")
    # summary-* is a file of main, and no output.
    first_files = {name: content for name, content in cluster.read_files(0).items() if "/" in name}
    position = cluster.get_checkpoint_position()
    SLEEP_TABLE.write_bytes(struct.pack("II", 20000, 0))
    cluster.start_nodes([*OPTIONS, "--resume-from", "spin-up"], [model, 2000, "storm"])
    wait_until(lambda: cluster.get_checkpoint_position() > position + 300, "checkpoints of the second invocation")
    node = 2 if scenario.is_control else 0
    cluster.agents[node].send_signal(signal.SIGTERM)
    drained_agent = cluster.agents.pop(node).wait_for_exit(90)
    SLEEP_TABLE.write_bytes(bytes(8))
    require(cluster.wait_for_exit(90) == 0, f"the second invocation failed: {cluster.read_error()}")
    files = cluster.read_files(cluster.find_coordinator())
    missing_names = sorted(name for name, content in first_files.items() if files.get(name) != content)
    return (
        not missing_names,
        f"the {len(first_files)} files of the first invocation on a machine that has not been drained",
        f"status 0 and {len(missing_names)} missing files, {missing_names[-2:]}, after: {drained_agent.error[-170:]}",
    )


run_scenario(check_outputs)
