"""Bug: A takeover in an extension stops at the rename of an output that `reprise collect` has released.

Trigger: On separate disks under `local`, a run renames an output, succeeds and is collected on the machine of rank 0.
That machine is lost after several checkpoints of the extension. The control loses no machine.
"""

import os

from harness.processes import require, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_takeover(scenario: Scenario) -> Verdict:
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    model = scenario.build_program("output_rename_model.cpp")
    cluster = Cluster(scenario, 4)
    options = ["--checkpoint-interval", "1000", "--output-location", "local"]
    require(cluster.run_to_end(options, [model, 5, faults, "keep"]) == 0, cluster.read_error())
    require(cluster.collect_outputs() == 0, "reprise collect has failed")
    (faults / "gate").touch()
    cluster.start_nodes([*options, "--resume"], [model, 23, faults, "keep"])
    wait_until((faults / "reached").exists, "the gate")
    if not scenario.is_control:
        cluster.kill_node(0)
    (faults / "gate").unlink()
    status = cluster.wait_for_exit()
    return select_outcome(status == 0, status == 1), "status 0", format_outcome(cluster, status, "")


run_scenario(check_takeover)
