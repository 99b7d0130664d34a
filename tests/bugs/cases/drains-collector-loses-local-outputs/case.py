"""Bug: Under `local`, the drain of rank 0 in an extension leaves behind the outputs that were collected there.

The agent says that the other nodes have its data, and the last `reprise collect` omits those files with status 0.
Trigger: no fault. On separate disks, a run finishes and is collected on node 0. It is extended, node 0 is drained, and
its machine is replaced. The control omits the first collection.
"""

import shutil
import struct
from pathlib import Path

from harness.machines import mount_disk
from harness.processes import require, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

SLEEP_TABLE = Path("/dev/shm/microseconds")
OPTIONS = ["--checkpoint-interval", 0.5, "--output-location", "local"]


def check_outputs(scenario: Scenario) -> Verdict:
    model = scenario.build_program("year.cpp")
    cluster = Cluster(scenario, 4)
    SLEEP_TABLE.write_bytes(bytes(8))
    require(cluster.run_to_end(OPTIONS, [model, 50, "calm"]) == 0, "the first invocation failed")
    reference_files = scenario.run_reference([model, 50, "calm"])[1]
    first_files = {name: content for name, content in reference_files.items() if "/step-" in name}
    require(scenario.is_control or cluster.collect_outputs() == 0, "the first collection failed")
    position = cluster.get_checkpoint_position()
    SLEEP_TABLE.write_bytes(struct.pack("II", 20000, 0))
    cluster.start_nodes([*OPTIONS, "--resume"], [model, 2000, "calm"])
    wait_until(lambda: cluster.get_checkpoint_position() > position + 300, "checkpoints of the second invocation")
    node = 0
    prefix = mount_disk(cluster.get_disk(1), cluster.mount_point, cluster.mount_point)
    drain = scenario.start_process([*prefix, scenario.reprise, "drain", "--run-directory", "run", node])
    if drain.wait_for_exit(60).status == 1:
        return True, "no success that loses outputs", drain.describe_result()
    require(drain.status == 0, f"reprise drain did not return: {drain.describe_result()}")
    drained_agent = cluster.agents.pop(node).wait_for_exit()
    SLEEP_TABLE.write_bytes(bytes(8))
    require(cluster.wait_for_exit(90) == 0, f"the second invocation failed: {cluster.read_error()}")
    shutil.rmtree(cluster.get_disk(0))
    cluster.get_working_directory(0).mkdir(parents=True)
    require(cluster.collect_outputs() == 0, "the last collection failed")
    files = cluster.read_files(0)
    missing_names = sorted(name for name, content in first_files.items() if files.get(name) != content)
    return (
        not missing_names,
        f"the {len(first_files)} files of the first invocation after the last collection",
        f"status 0 and {len(missing_names)} missing files, {missing_names[-2:]}, after: {drained_agent.error[-170:]}",
    )


run_scenario(check_outputs)
