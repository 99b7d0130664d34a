"""Bug: a Fortran task that opens the program's file with the program's unit number misses the rows written to it.

Trigger: the program has not closed the unit before the launch. In the control it has.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

LAYOUTS = ["--sequential", "--nodes 1 --workers 4", "--nodes 2 --workers 1"]


def check_value(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("read_back.f90"), "control" if scenario.is_control else "trigger"]
    results = [
        scenario.complete_run(options, command, scenario.create_directory(f"work-{index}")).result
        for index, options in enumerate(LAYOUTS)
    ]
    expected = [(0, "42\n")] * len(LAYOUTS)
    return results == expected, expected, results


run_scenario(check_value)
