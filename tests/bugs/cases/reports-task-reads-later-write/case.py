"""Bug: reports-task-reads-later-write.

Trigger: in each step, `main` appends a row to `forcing.txt` and launches tasks that use its last row. The control
rewrites the file.
"""


from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.find_source("program.py"), "control" if scenario.is_control else "trigger"]
    expected = run_reference_program(scenario, command, options="--sequential")
    if int(expected.output) != 60 * sum(range(120)):
        raise ScenarioError(f"--sequential printed {expected.output!r}")
    return compare_results(expected, run_program(scenario, command, "--nodes 3"))


run_scenario(check_scenario)
