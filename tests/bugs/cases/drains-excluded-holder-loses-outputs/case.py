"""Bug: The drain of an excluded machine succeeds although only its disk has the outputs of the earlier invocation.

Its agent says that the other nodes have its data. Only the end of the extension warns, and names the drained machine.
Trigger: on separate disks, a finished run is extended. Rank 0's link loses 20% of its packets, so it is excluded during
the fast-forward, and the operator drains it. In the control, its link is healthy.
"""

import struct
from pathlib import Path

from harness.machines import mount_disk
from harness.processes import require, run_checked, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

SLEEP_TABLE = Path("/dev/shm/microseconds")
OPTIONS, STEP_COUNT = ["--checkpoint-interval", 0.5, "--spares", 1, "--failure-timeout", 4], 50
LOSS_RULES = """table ip faults { chain input { type filter hook input priority 0;
    iifname eth0 numgen random mod 100 < 20 drop; }; }\n"""


def set_sleeps(task_microseconds: int, step_microseconds: int) -> None:
    with open(SLEEP_TABLE, "r+b", buffering=0) as table:
        table.write(struct.pack("II", task_microseconds, step_microseconds))


def check_outputs(scenario: Scenario) -> Verdict:
    model = scenario.build_program("year.cpp")
    cluster = Cluster(scenario, 5)
    SLEEP_TABLE.write_bytes(bytes(8))
    require(cluster.run_to_end(OPTIONS, [model, STEP_COUNT, "calm"]) == 0, "the first invocation failed")
    first_files = {name: content for name, content in cluster.read_files(0).items() if "/step-" in name}
    position = cluster.get_checkpoint_position()
    set_sleeps(20000, 0 if scenario.is_control else 1000000)
    cluster.start_nodes([*OPTIONS, "--resume"], [model, 2000, "calm"])
    wait_until(lambda: cluster.query_status(1)["epoch"] > 1, "the first epoch of the extension")
    if not scenario.is_control:
        run_checked(*cluster.network.get_command_prefix(0), "nft", "-f", "-", input_text=LOSS_RULES)
        wait_until(lambda: "is degraded" in cluster.agents[4].error, "the exclusion of node 0", 50)
        set_sleeps(20000, 0)
    wait_until(lambda: cluster.get_checkpoint_position(1) > position + 300, "checkpoints of the extension")
    prefix = mount_disk(cluster.get_disk(1), cluster.mount_point, cluster.mount_point)
    drain = scenario.start_process([*prefix, scenario.reprise, "drain", "--run-directory", "run", 0])
    # The status is 1 for the first invocation's final store, which the extension does not continue.
    require(drain.wait_for_exit(120).status is not None, f"reprise drain did not return: {drain.describe_result()}")
    drained_agent = cluster.agents.pop(0).wait_for_exit()
    set_sleeps(0, 0)
    require(cluster.wait_for_exit(90) == 0, f"the extension failed: {cluster.read_error()}")
    files = cluster.read_files(cluster.find_coordinator())
    missing_names = sorted(name for name, content in first_files.items() if files.get(name) != content)
    return (
        not missing_names,
        f"the {len(first_files)} earlier outputs on a machine that has not been drained",
        f"{len(missing_names)} missing, after: {drained_agent.error[-120:]}",
    )


run_scenario(check_outputs)
