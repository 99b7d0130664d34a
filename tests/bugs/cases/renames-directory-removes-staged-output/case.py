"""Bug: Rank 0's rename of a directory removes the output that a faster node has staged there. The run stops.

Trigger: The program renames a directory, and the next launch writes into it on another node. There is no fault.

Control: The program creates the directory under its final name.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_renames(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("file_operations.cpp"), 0]
    for index in range(30):
        creation = f"mkdir step-{index}" if scenario.is_control else f"mv new step-{index}"
        command += ["mkdir new", "write new/a", "step", creation, f"tile-out step-{index}/b 3"]
    return compare_results(run_reference_program(scenario, command), run_program(scenario, command, "--nodes 2"))


run_scenario(check_renames)
