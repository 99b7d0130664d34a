"""Bug: A program that generates a library again under one path is stopped as if its code had been replaced.

Trigger: `main` compiles, loads, calls and unloads ./kernel.so three times, with different code. There is no fault.

Control: Each kernel has a path of its own.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_result(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "distinct-paths" if scenario.is_control else "same-path"]
    process = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    outcome = select_outcome(process.result == (0, "1\n3\n6\n"), process.status == 1)
    return outcome, "status 0 and the total 6", process.describe_result()


run_scenario(check_result)
