"""Bug: A new rank 0 loses a renamed store that has a subgroup.

Trigger: separate disks. `main` saves `new.zarr` and `new.zarr/group`, and renames `new.zarr` to `state.zarr`. Rank
0's machine is lost after a checkpoint. The control loses another machine.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    operations = ["store new.zarr", "store new.zarr/group", "mv new.zarr state.zarr", "checkpoint first", "pause 1"]
    _, expected_files = scenario.run_reference([program, 0, *operations], is_sequential=True)
    command = [program, 100000, *operations]
    run = Cluster(scenario, 4)
    options = ["--checkpoint-interval", 1000]
    run.start_nodes(options, command)
    run.wait_for_line("pause 1")
    run.kill_node(3 if scenario.is_control else 0)
    status = run.wait_for_exit()
    files = run.read_files(run.find_coordinator())
    got = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0 and the files of --sequential", got


run_scenario(check_scenario)
