"""Bug: Under `--output-location local`, a program that lists its output directory cannot be resumed.

Trigger: no fault, separate disks. In the fast-forward, every node but rank 0 also lists the later outputs that its
machine has written. The control uses `--output-location coordinator`.
"""

from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("model.py")]
    options = ["--output-location", "coordinator" if scenario.is_control else "local"]
    cluster = Cluster(scenario, 3)
    require(cluster.run_to_end(options, [*program, 6]) == 0, f"the first run failed: {cluster.read_error()}")
    status = cluster.run_to_end([*options, "--resume"], [*program, 9])
    last_line = cluster.read_lines()[-1]
    return (status, last_line) == (0, "output count 9"), "output count 9", format_outcome(cluster, status, last_line)


run_scenario(run_steps)
