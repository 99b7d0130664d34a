"""Bug: A takeover in an extension stops at the rename of a store that `reprise collect` has released.

Trigger: On separate disks under `local`, a run renames a store of `save_fields`, succeeds and is collected on the
machine of rank 0. That machine is lost after several checkpoints of the extension. The control loses no machine.
"""

import os

from harness.processes import require, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

MODEL = """
import os, pathlib, sys, time, reprise
def wait_at_gate(level: reprise.Read) -> int:
    pathlib.Path(sys.argv[2], "reached").touch()
    while pathlib.Path(sys.argv[2], "gate").exists():
        time.sleep(0.01)
    return 0
runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 4)
level = runtime.create_field("level", tiles)
runtime.save_fields("state.zarr", {"level": level})
os.rename("state.zarr", "initial.zarr")
for step in range(int(sys.argv[1])):
    runtime.wait(runtime.request_checkpoint())
    if step == 5:
        runtime.wait(runtime.launch(wait_at_gate, level[tiles[0]]))
"""


def check_takeover(scenario: Scenario) -> Verdict:
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    cluster = Cluster(scenario, 3)
    options = ["--checkpoint-interval", "1000", "--output-location", "local"]
    require(cluster.run_to_end(options, [PYTHON, "-c", MODEL, 2, faults]) == 0, cluster.read_error())
    require(cluster.collect_outputs() == 0, "reprise collect has failed")
    (faults / "gate").touch()
    cluster.start_nodes([*options, "--resume"], [PYTHON, "-c", MODEL, 7, faults])
    wait_until((faults / "reached").exists, "the gate")
    if not scenario.is_control:
        cluster.kill_node(0)
    (faults / "gate").unlink()
    status = cluster.wait_for_exit()
    return select_outcome(status == 0, status == 1), "status 0", format_outcome(cluster, status, "")


run_scenario(check_takeover)
