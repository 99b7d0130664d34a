"""Bug: After a takeover in an extension, a skipped launch hides the first invocation's output at its path. The status
is 0.

Trigger: separate disks. The extension loses rank 0's machine, skips a launch with the output out/a, and looks that up.

Control: No machine is lost.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict


def check_size(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario)
    operations = ["out out/a", "step"]
    run.complete_operations("", operations)
    operations += ["out out/d", "checkpoint extended", "barrier", "skip out/a", "size out/a"]
    expected, actual = "status 0, size out/a 9", run.run_operations("--resume", operations)
    return actual == expected, expected, actual


run_scenario(check_size)
