"""Bug: `reprise collect` ends with status 0, and omits the renamed outputs that an earlier one had restored.

Trigger: On separate disks under `local`, rank 0's machine collects a stopped run. It loses that rank after the resume,
returns as a spare, and collects the finished run. In the control, it keeps the rank.
"""

import os

from harness.processes import kill_all, require, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 22


def check_collection(scenario: Scenario) -> Verdict:
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    command = [scenario.build_program("output_rename_model.cpp"), STEP_COUNT, faults, "keep"]
    cluster = Cluster(scenario, 4)
    options = ["--checkpoint-interval", "1000", "--output-location", "local"]
    (faults / "gate").touch()
    cluster.start_nodes(options, command)
    wait_until((faults / "reached").exists, "the gate")
    kill_all(list(cluster.agents.values()))
    require(cluster.collect_outputs() == 0, "the first collection has failed")
    (faults / "reached").unlink()
    cluster.start_nodes([*options, "--resume"], command)
    wait_until((faults / "reached").exists, "the gate")
    if not scenario.is_control:
        cluster.kill_node(0)
        wait_until(lambda: cluster.find_coordinator() != 0, "the takeover")
        cluster.start_node(0, options, command)
        wait_until(lambda: "has joined" in cluster.read_log(cluster.find_coordinator()), "the return")
    (faults / "gate").unlink()
    require(cluster.wait_for_exit() == 0, cluster.read_error())
    require(cluster.collect_outputs() == 0, "the second collection has failed")
    files = {name: data for name, data in cluster.read_files(0).items() if name.startswith("step-")}
    expected_files = {f"step-{step}": b"%d\n" % step for step in range(1, STEP_COUNT, 2)}
    return files == expected_files, sorted(expected_files), sorted(files)


run_scenario(check_collection)
