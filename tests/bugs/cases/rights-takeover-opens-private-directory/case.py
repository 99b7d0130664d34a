"""Bug: After a takeover, a directory that `main` has created with mode 0700 has 0755, and exposes its outputs.

Trigger: separate disks. Rank 0's machine is lost after a checkpoint, and the restoration of an output creates the
directory on the next one. The control loses no machine.
"""

import os

from harness.processes import wait_until
from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_mode(scenario: Scenario) -> Verdict:
    os.umask(0o022)
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    cluster = Cluster(scenario, 4)
    cluster.start_nodes([], [PYTHON, scenario.copy_source("model.py"), gate])
    wait_until(lambda: "waiting" in cluster.read_lines(), "the checkpoint")
    if not scenario.is_control:
        cluster.kill_node(cluster.find_coordinator())
    gate.touch()
    status = cluster.wait_for_exit()
    modes = {line for line in cluster.read_lines() if line.startswith("mode")}
    return (status, modes) == (0, {"mode 700"}), "status 0 and mode 700", f"status {status} and {modes}"


run_scenario(check_mode)
