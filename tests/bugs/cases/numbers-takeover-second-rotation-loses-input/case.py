"""Bug: After a takeover, a file of a renamed directory has the content of a later output at its old path.

Trigger: On separate disks that all have out/restart.txt, `main` renames out twice, and a task writes it after each.
Rank 0's machine is lost after the checkpoint. The control loses no machine.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict

OPERATIONS = ["mv out previous", "out out/restart.txt", "mv previous older", "mv out previous", "out out/restart.txt"]
KEPT_PATH = "older/restart.txt"


def check_takeover(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario, {"out/restart.txt": "old\n"})
    outcome = run.run_operations("", [*OPERATIONS, "checkpoint saved", "barrier", f"size {KEPT_PATH}"])
    actual = (outcome, run.cluster.read_files(run.cluster.find_coordinator()).get(KEPT_PATH))
    expected = (f"status 0, size {KEPT_PATH} 4", b"old\n")
    return actual == expected, str(expected), str(actual)


run_scenario(check_takeover)
