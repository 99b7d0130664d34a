"""Bug: reports-flock-wrapper-hang.

Trigger: `reprise run --nodes 3 -- flock case.lock PROGRAM`, where `case.lock` is left from an earlier job. In the
control it does not exist yet.
"""


from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = ["flock", "case.lock", PYTHON, scenario.find_source("program.py")]
    prepare_case = None if scenario.is_control else lambda directory: (directory / "case.lock").touch()
    expected = run_reference_program(scenario, command, prepare=prepare_case)
    return compare_results(expected, run_program(scenario, command, "--nodes 3", prepare_case, timeout_seconds=25))


run_scenario(check_scenario)
