"""Bug: A returning coordinator deletes the finished run's files from a shared working directory.

Trigger: the nodes share the working directory but not the run directory, and both are on ONE device: containers
with volumes, or a node that exports the directory from its own disk. Node 0 is cut off and returns. The control's
shared directory is another device.
"""

import time

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    _, expected_files = scenario.run_reference([program, "0"])
    cluster = Cluster(scenario, 4, is_working_directory_shared=True, is_one_device=not scenario.is_control)
    options, command = ["--checkpoint-interval", "1"], [program, "20000"]
    cluster.start_nodes(options, command)
    wait_until(lambda: cluster.get_checkpoint_position() > 40, "a checkpoint in the loop")
    cluster.network.set_link_state(0, "down")
    wait_until(lambda: any(cluster.query_status(index).get("epoch", 0) > 1 for index in (1, 2, 3)), "the second epoch")
    time.sleep(1)
    cluster.network.set_link_state(0, "up")
    status = cluster.wait_for_exit(50)
    files = cluster.read_files(0)
    got = format_outcome(cluster, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0, the model.log of a plain run", got


run_scenario(check_scenario)
