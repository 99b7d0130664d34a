"""Bug: A branch finds another branch's output once its modification time has changed (P4; K15).

Trigger: no fault. Between the branches, the user runs `touch` on the first one's result, as against the purge of a
scratch file system. The second branch tests for that file. The control omits `touch`.
Cause: PathHistories recognizes an output by its time, and takes any other file for one of the user, even with equal
content.
"""

from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_branch(scenario: Scenario) -> Verdict:
    spin_up = [scenario.build_program("file_operations.cpp"), 0, "out out/first.txt", "checkpoint spin-up"]
    second_command = [*spin_up, "count out", "size out/storm.txt"]
    expected_lines, _ = scenario.run_reference(second_command)
    directory = scenario.create_directory("case")
    first = scenario.complete_run("--nodes 2 --workers 1", [*spin_up, "out out/storm.txt"], directory)
    require(first.status == 0, f"the first branch failed: {first.describe_result()}")
    if not scenario.is_control:
        run_checked("touch", directory / "out/storm.txt")
    second = scenario.complete_run("--nodes 2 --workers 1 --resume-from spin-up", second_command, directory)
    is_refused = not scenario.is_control and second.status == 1
    lines = second.output.splitlines()
    return (
        is_refused or (second.status, lines) == (0, expected_lines),
        expected_lines,
        f"status {second.status}, {lines}",
    )


run_scenario(check_branch)
