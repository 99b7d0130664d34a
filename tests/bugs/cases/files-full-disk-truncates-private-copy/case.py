"""Bug: A full disk on one node truncates its private copy of a file, and its tasks compute from that.

Trigger: 4 nodes share a working directory with ample space. The run directory's disk on node 3 has 4 MB left when
`main` writes a table of 8 MB with an unchecked `ofstream`. Tasks then read the table.
"""

from harness.disk_image import fill_disk
from harness.processes import ScenarioError, run_checked, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("table_model.cpp")]
    expected_lines, _ = scenario.run_reference(command)
    cluster = Cluster(scenario, 4, is_working_directory_shared=True)
    run_directory = cluster.get_disk(3) / "run"
    run_directory.mkdir()
    run_checked("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", run_directory)
    cluster.start_nodes(["--checkpoint-interval", "1", "--placement", "static"], command)
    wait_until(lambda: cluster.get_checkpoint_position() > 0, "the first checkpoint")
    if not scenario.is_control:  # Another job leaves 4 MB on the disk of node 3.
        fill_disk(run_directory / "filler", 4_000_000)
    if cluster.read_lines():
        raise ScenarioError("the program wrote its table before the disk was filled")
    status = cluster.wait_for_exit()
    lines = cluster.read_lines()
    is_refused = not scenario.is_control and status == 1 and "table.bin" in cluster.read_error()
    return (
        select_outcome(status == 0 and lines == expected_lines, is_refused),
        expected_lines,
        format_outcome(cluster, status, lines),
    )


run_scenario(check_scenario)
