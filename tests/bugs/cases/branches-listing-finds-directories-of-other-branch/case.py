"""Bug: A branch lists a directory, and finds a file inside a store, that only another branch has written (status 0).

Trigger: no fault. The first run writes both after the checkpoint, and never looks for them. The control omits them.
"""

from harness.comparison import run_program, run_reference_program
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_branch(scenario: Scenario) -> Verdict:
    spin_up = [scenario.build_program("file_operations.cpp"), 0, "out out/1/a", "store s.zarr", "checkpoint spin-up"]
    later_outputs = [] if scenario.is_control else ["out out/2/a", "out out/3/sub/a", "out s.zarr/note"]
    branch = [*spin_up, "count out", "size s.zarr/note", "count s.zarr", "out out/2/b", "count out", "rm out/2/b"]
    branch += ["count out", "mkdir out/3", "count out", "count out/3"]
    expected = (0, run_reference_program(scenario, branch).output)
    first = run_program(scenario, [*spin_up, *later_outputs], "--nodes 2")
    require(first.status == 0, f"the first run ended with status {first.status}")
    result = run_program(scenario, branch, "--nodes 2 --resume-from spin-up", previous=first)
    return (result.status, result.output) == expected, expected, (result.status, result.output, result.error[-200:])


run_scenario(check_branch)
