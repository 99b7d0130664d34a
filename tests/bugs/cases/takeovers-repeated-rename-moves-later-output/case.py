"""Bug: After a takeover, a repeated rename of a directory also moves an output of a later launch. The status is 0.

Trigger: separate disks. The program renames its output directory, and a task creates that again. Rank 0's machine is
lost, and the finished run is extended.

Control: No machine is lost.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict


def check_paths(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario)
    operations = ["out out/a", "mv out archive", "out out/b", "checkpoint first", "barrier"]
    run.complete_operations("", operations)
    run.complete_operations("--resume", [*operations, "step"])
    expected, actual = ["archive/a", "out/b"], sorted(run.cluster.read_files(run.cluster.find_coordinator()))
    return actual == expected, expected, actual


run_scenario(check_paths)
