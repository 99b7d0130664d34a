"""Bug: A substring in Fortran loop state includes the memory after its variable, so `--resume` is refused.

Trigger: `reprise_register_loop_state(step, settings%label(9:16))`. The control passes the whole variable.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    label = "settings%label" if scenario.is_control else "settings%label(9:16)"
    program = scenario.build_program("model.f90", "-g", "-cpp", f"-DLABEL={label}")
    directory = scenario.create_directory("work")
    first = scenario.complete_run("--nodes 1 --workers 1", [program, 10], directory)
    require(first.status == 0, first.describe_result())
    result = scenario.complete_run("--nodes 1 --workers 1 --resume", [program, 20], directory)
    return result.status == 0 and "surge-a_phase020" in result.output, "surge-a_phase020", result.describe_result()


run_scenario(check_resume)
