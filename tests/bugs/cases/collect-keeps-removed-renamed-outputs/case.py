"""After `collect` on a former rank 0, that machine still has renamed outputs that the program has later removed.

Promise: O4. Trigger: 4 machines under `local`. `main` renames each output, and later removes it. Node 0 receives
SIGTERM, and collects after the run. The control omits the signal.
"""

import signal

from harness.processes import require, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_files(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("rotating_model.cpp")]
    _, expected_files = scenario.run_reference(command)
    cluster = Cluster(scenario, 4)
    cluster.start_nodes(["--checkpoint-interval", 1, "--output-location", "local"], command)
    wait_until((cluster.get_working_directory(0) / "out/50.txt").exists, "an output")
    if not scenario.is_control:
        cluster.agents[0].send_signal(signal.SIGTERM)
        require(cluster.agents.pop(0).wait_for_exit(40).status == 143, "node 0 was not drained")
    require(cluster.wait_for_exit(60) == 0 and cluster.collect_outputs() == 0, "the run or collect failed")
    files = cluster.read_files(0)
    return files == expected_files, "the files of a sequential run", describe_difference(expected_files, files)


run_scenario(check_files)
