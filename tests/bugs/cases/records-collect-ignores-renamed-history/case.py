"""Bug: `reprise collect` restores a history under the name that the program has given up, and omits its final name.

Promises: P10, P11, O4.
Trigger: Under `--output-location local`, the program renames its history after the last record. The files are collected
on a machine other than that of rank 0. A history that the program has removed reappears too, on any machine. The
control has no rename.
Cause: The catalog has the records under `PATH/.record-N`, so a change of `PATH` ends none of them and gives them no
link. `collect` then appends them all at `PATH`.
"""

from harness.processes import require, wait_for_all
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict, select_outcome

DESTINATION_INDEX = 1


def check_collection(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), 1, "history.zarr" if scenario.is_control else "finished.zarr"]
    _, expected_files = scenario.run_reference(command)
    cluster = Cluster(scenario, 3)
    status = cluster.run_to_end(["--output-location", "local"], command)
    require(status == 0, f"the run gave {format_outcome(cluster, status, '')}")
    commands = [[*cluster.format_command(index, "collect"), "--destination", DESTINATION_INDEX] for index in range(3)]
    status = wait_for_all([scenario.start_process(words) for words in commands])[DESTINATION_INDEX]
    files = cluster.read_files(DESTINATION_INDEX)
    outcome = select_outcome(status == 0 and files == expected_files, status == 1)
    return outcome, "status 0, equal files", f"status {status}, {describe_difference(expected_files, files)}"


run_scenario(check_collection)
