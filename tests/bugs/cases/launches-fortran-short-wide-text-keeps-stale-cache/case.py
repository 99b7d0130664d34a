"""Bug: `reprise_get_cached` returns the old object after a short `character(kind=4)` input has changed.

Trigger: gfortran 12 passes a substring of one character of kind 4 as one byte, and only its other bytes change.

Control: the substring has four characters.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_results(scenario: Scenario) -> Verdict:
    length = 4 if scenario.is_control else 1
    program = scenario.build_program("model.f90", "-cpp", f"-DLENGTH={length}")
    actual = scenario.complete_run("--nodes 1 --workers 1", [program], scenario.create_directory("work"))
    outcome = select_outcome(actual.result == (0, "built\n" * 2), actual.status == 1)
    return outcome, "2 builds", f"{actual.output.count('built')} builds, {actual.describe_result()}"


run_scenario(check_results)
