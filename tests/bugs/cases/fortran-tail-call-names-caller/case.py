"""Bug: An error in the last statement of a Fortran procedure names the line of that procedure's caller.

Trigger: `-O2` turns the call into a jump. The control uses `-O1`.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_call_site(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.f90", "-g", "-fno-inline", "-O1" if scenario.is_control else "-O2")
    process = scenario.complete_run("--nodes 1 --workers 1", [model], scenario.create_directory("work"))
    return process.status == 1 and "model.f90:4:" in process.error, "an error at line 4", process.describe_result()


run_scenario(check_call_site)
