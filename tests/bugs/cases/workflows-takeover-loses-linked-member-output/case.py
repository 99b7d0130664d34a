"""Bug: A takeover loses the outputs that an index launch has written through a link for each point. The status is 0.

Trigger: separate disks. For each year, `main` points the links `member_N` at that year's directories, and launches
`member_{}/level.txt`. Rank 0's machine is lost after a checkpoint. `TaskOutputs::resolve_program_links` resolves only
the directories before `{}`, so both years have the same output paths, and only the later year is restored.
"""

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_member_outputs(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    _, expected_files = scenario.run_reference(command)
    cluster = Cluster(scenario, 3)
    cluster.start_nodes([], command)
    wait_until(lambda: cluster.get_checkpoint_position() >= 8, "a checkpoint after the outputs of both years")
    if not scenario.is_control:
        cluster.kill_node(0)
    status = cluster.wait_for_exit()
    files = cluster.read_files(cluster.find_coordinator())
    return (
        (status, files) == (0, expected_files),
        "status 0, equal files",
        format_outcome(cluster, status, describe_difference(expected_files, files)),
    )


run_scenario(check_member_outputs)
