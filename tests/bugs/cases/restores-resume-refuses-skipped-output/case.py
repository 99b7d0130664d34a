"""Bug: After --resume, reading an intact output stops the run if a later launch with that path was skipped.

Trigger: one machine, no fault. A task writes `a`, and the predicate of the next launch with that path is false. The
run is extended, and `main` reads `a`. The control omits the predicated launch.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("file_operations.cpp"), 0, "out a"]
    command += [*([] if scenario.is_control else ["skip a"]), "checkpoint first"]
    expected_lines, _ = scenario.run_reference([*command, "read a"], is_sequential=True)
    run = LocalRun(scenario)
    require(run.run_to_end(["--nodes", 2], command) == 0, "the first run failed")
    status = run.run_to_end(["--nodes", 2, "--resume"], [*command, "read a"])
    lines = run.read_lines()
    outcome = select_outcome(status == 0 and lines == expected_lines, status != 0)
    return outcome, expected_lines, format_outcome(run, status, lines)


run_scenario(check_scenario)
