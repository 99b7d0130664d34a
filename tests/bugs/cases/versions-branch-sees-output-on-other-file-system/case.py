"""Bug: A branch finds the output of another branch, also at the path of a skipped launch. The status is 0.

Trigger: The run directories are on another file system than the working directory, and the first branch only writes
new outputs.

Control: Each machine has both directories on its own disk.
"""

from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTCOME = "status 0, ['size a -1', 'size b -1']"


def check_branch(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("file_operations.cpp"), 0, "checkpoint base"]
    run = Cluster(scenario, 2, is_working_directory_shared=not scenario.is_control)
    require(run.run_to_end([], [*command, "out a", "out b"]) == 0, f"the first branch failed: {run.read_error()}")
    status = run.run_to_end(["--resume-from", "base"], [*command, "skip a", "size a", "size b"])
    actual = format_outcome(run, status, run.read_lines())
    return actual == EXPECTED_OUTCOME, EXPECTED_OUTCOME, actual


run_scenario(check_branch)
