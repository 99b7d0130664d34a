"""Bug: Under `local`, a branch found another branch's output once its modification time has changed.

Trigger: separate disks. Between the branches, the user runs `touch` on the first one's result. The control omits that.
"""

from harness.processes import require, run_checked
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--output-location", "local"]


def check_branch(scenario: Scenario) -> Verdict:
    spin_up = [scenario.build_program("file_operations.cpp"), 0, "out first.txt", "checkpoint spin-up"]
    cluster = Cluster(scenario, 2)
    require(cluster.run_to_end(OPTIONS, [*spin_up, "tile-out storm.txt 0"]) == 0, "the first branch failed")
    if not scenario.is_control:
        run_checked("touch", cluster.get_working_directory(0) / "storm.txt")
    status = cluster.run_to_end([*OPTIONS, "--resume-from", "spin-up"], [*spin_up, "size storm.txt"])
    lines = cluster.read_lines()
    is_right = (status, lines) == (0, ["size storm.txt -1"])
    return is_right, "no storm.txt", format_outcome(cluster, status, lines)


run_scenario(check_branch)
