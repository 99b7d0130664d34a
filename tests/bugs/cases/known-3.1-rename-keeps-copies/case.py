"""Bug: Known bug 3.1: after one rename, the copies of all removed outputs stay.

Trigger: separate disks. `main` renames one small output, and then writes 60 outputs of 1 MiB, removing each after
the next. The control does not rename.
"""

import time

from harness.processes import ScenarioError
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_COPY_MEGABYTES = 60  # 3 copies of 20 of the 60 outputs. Only the last output exists.


def measure_copies(cluster):
    byte_count = 0
    for index in range(cluster.node_count):
        for path in (cluster.get_node_directory(index) / "checkpoints").rglob("*"):
            try:
                byte_count += path.stat().st_size
            except OSError:  # A checkpoint has deleted the file.
                pass
    return byte_count >> 20


def check_scenario(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 3)
    cluster.start_nodes(
        ["--checkpoint-interval", "0"],
        [scenario.build_program("program.cpp"), "keep" if scenario.is_control else "rename"],
    )
    cluster.wait_for_line("the loop has ended")
    time.sleep(1)
    megabytes = measure_copies(cluster)
    if (status := cluster.wait_for_exit()) != 0:
        raise ScenarioError(f"the run exited with status {status}: {cluster.read_error()}")
    return megabytes <= MAX_COPY_MEGABYTES, f"at most {MAX_COPY_MEGABYTES} MiB of copies", f"{megabytes} MiB"


run_scenario(check_scenario)
