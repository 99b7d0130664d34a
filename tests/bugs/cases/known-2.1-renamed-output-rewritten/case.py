"""Bug: Known bug 2.1: a renamed output whose path is written again does not survive the loss of rank 0.

Trigger: separate disks. Tasks write `snapshot.txt`, and `main` renames each version. The machine of rank 0 is lost.
The control loses another machine.
"""


from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    _, expected_files = scenario.run_reference([program, "0"], is_sequential=True)
    cluster = Cluster(scenario, 4)
    cluster.start_nodes(["--checkpoint-interval", "1"], [program, "40000"])
    wait_until(lambda: cluster.get_checkpoint_position() > 110, "a checkpoint after the second rename")
    cluster.kill_node(3 if scenario.is_control else 0)
    status = cluster.wait_for_exit()
    files = cluster.read_files(cluster.find_coordinator()) if status == 0 else {}
    got = format_outcome(cluster, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0, the files of --sequential on rank 0's machine", got


run_scenario(check_scenario)
