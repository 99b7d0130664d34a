"""Bug: Under `--output-location local`, the program's listings have the runtime's `STORE.part-NODE` entries (status 0).

Trigger: no fault, separate disks. `main` lists the directory of its saved stores. The control uses
`--output-location coordinator`.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

EXPECTED_LINES = ["0.zarr 1.zarr 2.zarr 3.zarr"]


def run_steps(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 3)
    options = ["--output-location", "coordinator" if scenario.is_control else "local"]
    status = cluster.run_to_end(options, [PYTHON, scenario.copy_source("model.py")])
    outcome = select_outcome(status == 0 and cluster.read_lines() == EXPECTED_LINES, status != 0)
    return outcome, EXPECTED_LINES, format_outcome(cluster, status, cluster.read_lines())


run_scenario(run_steps)
