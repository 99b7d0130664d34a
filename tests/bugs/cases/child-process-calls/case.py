"""Further ways to start a child, like those of specs-spawn-chdir-truncates and specs-system-without-preload.

Trigger: program.c on 3 nodes. The control has no launcher.
"""

from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def create_file(directory: Path) -> None:
    (directory / "existing").write_text("old\n")


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.c")]
    expected = run_reference_program(scenario, command, prepare=create_file)
    options = None if scenario.is_control else "--nodes 3"
    return compare_results(expected, run_program(scenario, command, options, create_file))


run_scenario(check_scenario)
