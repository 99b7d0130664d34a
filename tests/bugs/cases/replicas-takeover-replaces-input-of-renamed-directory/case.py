"""Bug: After a takeover, a file of a renamed directory has the content of a later output at its old path, with status
0.

Trigger: On separate disks that all have out/restart.txt, `main` renames out to previous, and a task writes
out/restart.txt. Rank 0's machine is lost after the checkpoint. The control loses no machine.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict

OPERATIONS = ["mv out previous", "out out/restart.txt", "checkpoint saved", "barrier", "size previous/restart.txt"]


def check_takeover(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario, {"out/restart.txt": "old\n"})
    outcome = run.run_operations("", OPERATIONS)
    files = run.cluster.read_files(run.cluster.find_coordinator())
    expected_files = {"out/restart.txt": b"task 3...\n", "previous/restart.txt": b"old\n"}
    expected = ("status 0, size previous/restart.txt 4", expected_files)
    actual = (outcome, {path: content for path, content in files.items() if path.endswith(".txt")})
    return actual == expected, str(expected), str(actual)


run_scenario(check_takeover)
