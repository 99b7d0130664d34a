"""Bug: a Fortran task's CLOSE of a unit that it has not opened closes one that the program has opened later.

Trigger: `close (10)` before the task's `open (10, ...)`, with several workers. The control omits that CLOSE.
"""

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_summary(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("write_table.f90"), "control" if scenario.is_control else "trigger"]
    results = []
    for index, options in enumerate(["--sequential", "--nodes 1 --workers 4"]):
        directory = scenario.create_directory(f"work-{index}")
        status = scenario.complete_run(options, command, directory).status
        results.append((status, read_text(directory / "summary.txt"), read_text(directory / "fort.10")))
    expected = [(0, "first\nsecond\n", "")] * 2
    return results == expected, expected, results


run_scenario(check_summary)
