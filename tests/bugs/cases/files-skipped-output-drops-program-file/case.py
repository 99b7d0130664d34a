"""Bug: A skipped task's output path makes a new rank 0 lose the program's own file.

Trigger: separate disks. `main` writes `verdict.txt`; a predicated task declares that path but never runs; rank 0's
machine is lost. The control's task declares another path.
"""


from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    path = "other.txt" if scenario.is_control else "verdict.txt"
    _, expected_files = scenario.run_reference([program, "0", path], is_sequential=True)
    cluster = Cluster(scenario, 4)
    cluster.start_nodes(["--checkpoint-interval", "1"], [program, "40000", path])
    wait_until(lambda: cluster.get_checkpoint_position() > 40, "a checkpoint in the loop")
    cluster.kill_node(0)
    status = cluster.wait_for_exit()
    files = cluster.read_files(cluster.find_coordinator()) if status == 0 else {}
    got = format_outcome(cluster, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0, the files of --sequential on the new rank 0", got


run_scenario(check_scenario)
