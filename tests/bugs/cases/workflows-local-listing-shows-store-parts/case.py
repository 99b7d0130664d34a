"""Bug: A program that keeps its two newest snapshots deletes one of them, and ends with status 0.

Trigger: `--output-location local` on separate disks, without a fault. A listing of the stores' directory includes this
machine's `PATH.part-NODE`, because `FileView::list_directory` hides those only inside another store.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_kept_snapshots(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    cluster = Cluster(scenario, 3)
    status = cluster.run_to_end(["--output-location", "coordinator" if scenario.is_control else "local"], command, 20)
    if status == 0 and not scenario.is_control:
        status = cluster.collect_outputs()
    names = sorted(path.name for path in cluster.get_working_directory(0).glob("snapshots/*.zarr"))
    expected_names = ["step_2.zarr", "step_3.zarr"]
    return (status, names) == (0, expected_names), f"status 0, {expected_names}", format_outcome(cluster, status, names)


run_scenario(check_kept_snapshots)
