"""Bug: A descriptor that tasks keep open moves to a new file at its path, if that reuses the inode number (status 0).

Trigger: The first task opens table.bin. In each step, `main` removes the file, writes a new one, launches tasks and
waits for them. The working directory's file system must reuse inode numbers, as ext4 does.

Control: `main` does not replace the file.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("kept_table_model.cpp")
    command = [model, "constant" if scenario.is_control else "recreate", "20", "1"]
    expected = run_reference_program(scenario, command, "--sequential")
    return compare_results(expected, run_program(scenario, command, "--nodes 2"))


run_scenario(check_scenario)
