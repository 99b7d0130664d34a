"""Bug: A new rank 0 does not clear an output directory that the former rank 0 did not have.

Trigger: separate disks. The previous job has left `output/` on other machines than node 0, as after its own
takeover. The set-up, after creating the runtime, clears `output/`. Node 0 is lost. In the control, node 0 has the
old files too. Otherwise the run must stop.
"""


from harness.processes import wait_until
from harness.refusals import check_leftover_refusal
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, write_tree
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    old_files = {f"output/day_{day}.txt": "previous job\n" for day in range(1, 121)}
    expected_lines, expected_files = scenario.run_reference([program, "0"], old_files, is_sequential=True)
    # The previous job has ended with rank 0 on another machine. In the control, every machine has its files.
    cluster = Cluster(scenario, 4)
    for index in range(0 if scenario.is_control else 1, 4):
        write_tree(cluster.get_working_directory(index), old_files)
    cluster.start_nodes(["--checkpoint-interval", "1"], [program, "40000"])
    wait_until(lambda: cluster.get_checkpoint_position() > 40, "a checkpoint in the loop")
    cluster.kill_node(0)
    status = cluster.wait_for_exit()
    if not scenario.is_control:
        return check_leftover_refusal(cluster, status, old_files)
    lines, files = cluster.read_lines(), cluster.read_files(cluster.find_coordinator())
    got = format_outcome(cluster, status, f"{lines}, {describe_difference(expected_files, files)}")
    is_right = status == 0 and lines == expected_lines and files == expected_files
    return is_right, f"status 0, {expected_lines}, the files of --sequential on the new rank 0", got


run_scenario(check_scenario)
