"""Bug: After a takeover in an extension, a listing lacks the outputs of the first invocation. The status is 0.

Trigger: separate disks. The user removes one of three outputs, and extends the run. That loses rank 0's machine, and
then removes another one and lists their directory.

Control: No machine is lost.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict


def check_listing(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario)
    operations = ["out out/a", "out out/b", "out out/c", "step"]
    run.complete_operations("", operations)
    (run.cluster.get_working_directory(run.cluster.find_coordinator()) / "out/a").unlink()
    operations += ["out out/d", "checkpoint extended", "barrier", "rm out/b", "count out"]
    expected, actual = "status 0, count out 2", run.run_operations("--resume", operations)
    return actual == expected, expected, actual


run_scenario(check_listing)
