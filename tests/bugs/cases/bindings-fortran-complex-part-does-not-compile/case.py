"""Bug: `reprise_write_field(field, subset, amplitudes%im)` is an internal compiler error of gfortran 12 and 13.

Trigger: the real or imaginary part of a complex array as an argument. The control passes `aimag(amplitudes)`.
"""

from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_parts(scenario: Scenario) -> Verdict:
    scenario.build_program("model.f90", "-cpp", "-DIMAGINARY_PARTS=aimag(amplitudes)")
    program = str(scenario.directory / "model")
    if not scenario.is_control:
        try:
            scenario.build_program("model.f90", "-cpp", "-DIMAGINARY_PARTS=amplitudes%im")
        except ScenarioError as error:
            return False, "a program that compiles", error
    result = scenario.complete_run("--nodes 1 --workers 1", [program], scenario.create_directory("work"))
    return result.status == 0 and result.output == "30\n", "30", result.describe_result()


run_scenario(check_parts)
