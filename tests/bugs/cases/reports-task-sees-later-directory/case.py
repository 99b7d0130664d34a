"""Bug: reports-task-sees-later-directory.

Trigger: `main` changes into one directory for each ensemble member, and launches tasks that read `wind.txt` by its
relative path. The control passes absolute paths.
"""


from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def prepare_case(directory):
    for member in range(4):
        (directory / f"member-{member}").mkdir()
        (directory / f"member-{member}/wind.txt").write_text(f"{member}\n")


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.find_source("program.py")]
    command.append("control" if scenario.is_control else "trigger")
    expected = run_reference_program(scenario, command, options="--sequential", prepare=prepare_case)
    return compare_results(expected, run_program(scenario, command, "--nodes 3", prepare_case))


run_scenario(check_scenario)
