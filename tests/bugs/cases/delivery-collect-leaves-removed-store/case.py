"""Bug: With `local`, the chunks of a store that `main` has removed stay after `reprise collect`.

Trigger: separate disks, `--output-location local`, no fault. `main` saves a store and removes it; then `reprise
collect`. The control keeps the store.
"""

from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    operations = ["store old.zarr", "step" if scenario.is_control else "rm old.zarr", "checkpoint first", "step"]
    _, expected_files = scenario.run_reference([program, 0, *operations], is_sequential=True)
    command = [program, 100000, *operations]
    run = Cluster(scenario, 3)
    require(run.run_to_end(["--output-location", "local"], command) == 0, "the run failed")
    status = run.collect_outputs()
    files = run.read_files(0)
    got = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0 and the files of --sequential", got


run_scenario(check_scenario)
