"""Bug: reports-write-after-rename.

Trigger: the program opens the existing `series.txt` with `r+`, renames it to `series.old`, starts a new
`series.txt`, and only then writes a trailer to the first stream. The control writes the trailer before the rename.
"""


from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def prepare_case(directory):
    (directory / "series.txt").write_bytes(b"0 1.5\n")


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.find_source("program.py")]
    command.append("control" if scenario.is_control else "trigger")
    expected = run_reference_program(scenario, command, prepare=prepare_case)
    return compare_results(expected, run_program(scenario, command, "--nodes 3", prepare=prepare_case))


run_scenario(check_scenario)
