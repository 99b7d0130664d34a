"""Bug: A branch finds a directory that only another branch has created. The status is 0.

Trigger: The first run writes out/2/a after the checkpoint. The branch's script looks up out/2.

Control: The first run omits that output.
"""

from harness.comparison import run_program, run_reference_program
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_branch(scenario: Scenario) -> Verdict:
    script = '"$@" || exit; if [ "$0" = branch ] && [ -d out/2 ]; then echo "out/2 exists"; fi'
    spin_up = [scenario.build_program("file_operations.cpp"), 0, "out out/1/a", "checkpoint spin-up"]
    later_outputs = [] if scenario.is_control else ["out out/2/a"]
    branch = ["bash", "-c", script, "branch", *spin_up, "out out/3/a"]
    expected = (0, run_reference_program(scenario, branch).output)
    first = run_program(scenario, ["bash", "-c", script, "first", *spin_up, *later_outputs], "--nodes 2")
    require(first.status == 0, f"the first run ended with status {first.status}")
    result = run_program(scenario, branch, "--nodes 2 --resume-from spin-up", previous=first)
    return (result.status, result.output) == expected, expected, (result.status, result.output, result.error[-200:])


run_scenario(check_branch)
