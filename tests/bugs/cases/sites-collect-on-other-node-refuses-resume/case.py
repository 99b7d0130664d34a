"""Bug: After `reprise collect --destination 1`, a program that lists its output directory cannot be resumed.

Trigger: separate disks, and the default output location. An unfinished run is collected on the machine of node 1, whose
fast-forward then lists all outputs from the start. The control collects on the machine of node 0.
"""

from harness.processes import require, wait_for_all
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("model.py")]
    cluster = Cluster(scenario, 3)
    require(cluster.run_to_end([], [*program, 6, "--fail"]) == 1, "the first run did not end with status 1")
    options = ["--destination", 0 if scenario.is_control else 1]
    collectors = [scenario.start_process([*cluster.format_command(index, "collect"), *options]) for index in range(3)]
    require(wait_for_all(collectors) == [0, 0, 0], "reprise collect failed")
    status = cluster.run_to_end(["--resume"], [*program, 9])
    lines = cluster.read_lines()
    return (status, lines) == (0, ["output count 9"]), "output count 9", format_outcome(cluster, status, lines)


run_scenario(run_steps)
