"""Bug: With loop state on separate disks, files that the set-up has removed exist again after a recovery.

Trigger: separate disks with equal files. The set-up removes the previous job's `output/` and `override.txt`; the
loop has `register_loop_state`; rank 0's machine is lost. The control has no loop state.
"""


from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    old_files = {"output/day_999.txt": "previous job\n", "override.txt": "1000\n"}
    expected_lines, expected_files = scenario.run_reference([program, "0", "plain"], old_files, is_sequential=True)
    cluster = Cluster(scenario, 4, old_files)
    cluster.start_nodes(
        ["--checkpoint-interval", "1"], [program, "40000", "plain" if scenario.is_control else "loop-state"]
    )
    wait_until(lambda: cluster.get_checkpoint_position() > 40, "a checkpoint in the loop")
    cluster.kill_node(0)
    status = cluster.wait_for_exit()
    lines, files = cluster.read_lines()[-1:], cluster.read_files(cluster.find_coordinator())
    got = format_outcome(cluster, status, f"{lines}, {describe_difference(expected_files, files)}")
    is_right = status == 0 and lines == expected_lines and files == expected_files
    return is_right, f"status 0, {expected_lines}, the files of --sequential on the new rank 0", got


run_scenario(check_scenario)
