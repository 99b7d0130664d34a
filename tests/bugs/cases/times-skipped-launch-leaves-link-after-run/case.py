"""Bug: After a skipped launch, an output has a second hard link, also when the run has ended.

Trigger: `main` looks an output up, and a launch with that path is skipped. The program's own links must count.
Control: the launches are omitted.
"""

from harness.comparison import run_program, run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_link_counts(scenario: Scenario) -> Verdict:
    operations = ["out a", "size a", "skip a", "links a", "out b", "ln b c", "links b", "skip b", "links b", "links c"]
    operations += ["out d", "ln d e", "rm d", "links e"]
    command = [scenario.build_program("file_operations.cpp"), 0]
    command += [operation for operation in operations if not (scenario.is_control and operation.startswith("skip"))]
    expected = (0, run_reference_program(scenario, command).output, 1)
    result = run_program(scenario, command, "--sequential")
    actual = (result.status, result.output, (result.directory / "a").stat().st_nlink)
    return actual == expected, expected, actual


run_scenario(check_link_counts)
