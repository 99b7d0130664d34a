"""Bug: With `local`, a store with a subgroup cannot be saved again.

Trigger: separate disks, `--output-location local`, no fault. `main` saves `state.zarr`, `state.zarr/group` and
`state.zarr` again. Two further stores get a subgroup and a task's file. The control saves the second store beside
the first.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    inner_path = "group.zarr" if scenario.is_control else "state.zarr/group"
    operations = ["store state.zarr", f"store {inner_path}", "store state.zarr"]
    if not scenario.is_control:
        operations += ["store b.zarr", "store b.zarr/group", "tile-out b.zarr/notes 3"]
        operations += ["load b.zarr", "size b.zarr/notes"]
        operations += ["store c.zarr", "store c.zarr/group", "tile-out c.zarr/notes 0"]
    operations.append("checkpoint first")
    _, expected_files = scenario.run_reference([program, 0, *operations], is_sequential=True)
    command = [program, 100000, *operations]
    run = Cluster(scenario, 3)
    status = run.run_to_end(["--output-location", "local"], command)
    if status == 0:
        status = run.collect_outputs()
    files = run.read_files(0)
    got = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0 and the files of --sequential", got


run_scenario(check_scenario)
