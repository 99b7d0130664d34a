"""Bug: In a program that is linked with -static-libgfortran, `flush (unit)` ends the run.

Trigger: the linker option. The control links libgfortran dynamically.
"""

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_flush(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.f90", *([] if scenario.is_control else ["-static-libgfortran"]))
    directory = scenario.create_directory("work")
    result = scenario.complete_run("--nodes 2 --workers 1", [program], directory)
    is_exact = result.status == 0 and read_text(directory / "model.log") == "step 1\nstep 2\nstep 3\n"
    return is_exact, "status 0 and 3 lines in model.log", result.describe_result()


run_scenario(check_flush)
