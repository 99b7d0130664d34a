"""Bug: A spare that gets rank 0 keeps the files of a previous job.

Trigger: separate disks. The other machines than node 0 have `cleared/` and `stale.txt`, which `main` removes, and
`kept/`, which it only creates. Node 0 is lost, and the run must stop. In the control, it has those files too.
"""

from harness.refusals import check_leftover_refusal
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, write_tree
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    old_files = {name: "previous job\n" for name in ("cleared/a", "cleared/sub/b", "kept/c", "stale.txt")}
    operations = ["rm cleared", "rm stale.txt", "mkdir kept", "out cleared/a", "out kept/a"]
    operations += ["checkpoint first", "pause 1"]
    _, expected_files = scenario.run_reference([program, 0, *operations], old_files, is_sequential=True)
    run = Cluster(scenario, 4)
    for index in range(0 if scenario.is_control else 1, 4):
        write_tree(run.get_working_directory(index), old_files)
    run.start_nodes(["--checkpoint-interval", 1000, "--spares", 1], [program, 100000, *operations])
    run.wait_for_line("pause 1")
    run.kill_node(0)
    status = run.wait_for_exit()
    if not scenario.is_control:
        return check_leftover_refusal(run, status, old_files)
    files = run.read_files(run.find_coordinator())
    got = format_outcome(run, status, f"{describe_difference(expected_files, files)} on node {run.find_coordinator()}")
    return status == 0 and files == expected_files, "status 0 and the files of --sequential", got


run_scenario(check_scenario)
