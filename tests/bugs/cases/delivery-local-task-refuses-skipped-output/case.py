"""Bug: With `local`, a task cannot read an output of its own machine after a skipped launch with that path.

Trigger: separate disks, no fault, a task on another machine than rank 0's. The control omits the skipped launch.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("file_operations.cpp"), 0, "tile-out a 3"]
    command += [*([] if scenario.is_control else ["skip a"]), "tile-read a 3"]
    expected_lines, _ = scenario.run_reference(command, is_sequential=True)
    run = Cluster(scenario, 3)
    status = run.run_to_end(["--output-location", "local", "--placement", "static"], command)
    lines = run.read_lines()
    outcome = select_outcome(status == 0 and lines == expected_lines, status != 0)
    return outcome, expected_lines, format_outcome(run, status, lines)


run_scenario(check_scenario)
