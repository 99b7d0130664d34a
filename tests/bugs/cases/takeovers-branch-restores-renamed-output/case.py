"""Bug: After a takeover, a branch leaves renamed outputs under their old names too. The status is 0.

Trigger: separate disks. The program renames outputs directly after a named checkpoint, and then rank 0's machine is
lost. The run succeeds, and is resumed from that checkpoint.

Control: No machine is lost.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict

NAMES = "abcdefgh"


def check_names(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario)
    operations = [*(f"out {name}.new" for name in NAMES), "checkpoint first"]
    operations += [*(f"mv {name}.new {name}" for name in NAMES), "checkpoint second", "barrier"]
    run.complete_operations("", operations)
    run.complete_operations("--resume-from first", operations)
    names = sorted(run.cluster.read_files(run.cluster.find_coordinator()))
    return names == list(NAMES), list(NAMES), names


run_scenario(check_names)
