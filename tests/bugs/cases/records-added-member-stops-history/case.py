"""Bug: On separate disks, a file that `main` adds to a history ends the run with status 1, as if it had "removed or
renamed" the store.

Promises: F1, O4. The precondition forbids only a removal or a rename of the history.
Trigger: `main` writes `history.zarr/provenance.json` after the first record. The control writes it beside the store.
Cause: `HistoryPublisher::apply_changes` counts every change of a path within the store.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict, select_outcome


def check_added_file(scenario: Scenario) -> Verdict:
    path = "provenance.json" if scenario.is_control else "history.zarr/provenance.json"
    command = [PYTHON, scenario.copy_source("model.py"), path]
    _, expected_files = scenario.run_reference(command)
    cluster = Cluster(scenario, 3)
    status = cluster.run_to_end([], command)
    files = cluster.read_files(cluster.find_coordinator())
    outcome = select_outcome(status == 0 and files == expected_files, status == 1)
    return outcome, "status 0, equal files", format_outcome(cluster, status, describe_difference(expected_files, files))


run_scenario(check_added_file)
