"""Bug: reports-direct-start-stale-store.

Trigger: a program that is started directly, without `reprise run`, calls `save_fields` and then reads a chunk of
that store. The control is the same program under `reprise run`.
"""


from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.find_source("program.py")]
    expected = run_reference_program(scenario, command, options="--sequential")
    return compare_results(expected, run_program(scenario, command, "--nodes 1" if scenario.is_control else None))


run_scenario(check_scenario)
