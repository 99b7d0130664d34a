"""Bug: `reprise_get_cached` stops the run if a text input comes with an absent optional text.

Trigger: a procedure passes on its absent `character(*), optional` dummy, and another text.

Control: only the other text is passed.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_results(scenario: Scenario) -> Verdict:
    variant = "text" if scenario.is_control else "suffix,text"
    program = scenario.build_program("model.f90", "-cpp", f"-DVARIANT={variant}")
    actual = scenario.complete_run("--nodes 1 --workers 1", [program], scenario.create_directory("work"))
    outcome = select_outcome(actual.result == (0, "built\n" * 2), actual.status == 1)
    return outcome, "2 builds", f"{actual.output.count('built')} builds, {actual.describe_result()}"


run_scenario(check_results)
