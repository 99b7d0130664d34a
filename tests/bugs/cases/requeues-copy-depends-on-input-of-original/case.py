"""Bug: An unchanged copy of a case cannot be resumed once an input of the original case has been edited.

Trigger: the program runs in case/work and reads ../parameter.txt. The finished case is archived by `cp -a`, the
original gets a new parameter for the next experiment, and the archive is extended. The control omits the edit.
"""

from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_copy(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    parameter_path = scenario.create_directory("case/work").parent / "parameter.txt"
    parameter_path.write_text("5\n")
    first = scenario.complete_run("--nodes 3 --workers 1", [program, 10], scenario.directory / "case/work")
    require(first.status == 0, f"the first run failed: {first.describe_result()}")
    run_checked("cp", "-a", "case", "archive")
    if not scenario.is_control:
        parameter_path.write_text("7\n")
    directory = scenario.directory / "archive/work"
    resumed = scenario.complete_run("--nodes 3 --workers 1 --resume", [program, 20], directory)
    outcome = select_outcome(resumed.result == (0, "100\n"), resumed.status == 1)
    return outcome, "status 0, 100", resumed.describe_result()


run_scenario(check_copy)
