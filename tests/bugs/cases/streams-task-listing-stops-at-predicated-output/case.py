"""Bug: On separate disks, a task that lists its input directory stops the run if a predicated launch has written there.

Trigger: The dumps have a predicate, which is always true. No task opens them, and there is no fault.

Control: The dumps have no predicate.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

FILES = {"forcing_1.txt": "1\n", "forcing_2.txt": "2\n"}


def check_listing(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "plain" if scenario.is_control else "predicated"]
    expected_lines, expected_files = scenario.run_reference(command, FILES, is_sequential=True)
    run = Cluster(scenario, 3, FILES)
    status = run.run_to_end(["--placement", "static"], command, 120)
    is_equal = (status, run.read_lines(), run.read_files(0)) == (0, expected_lines, expected_files)
    return is_equal, f"status 0, {expected_lines}", format_outcome(run, status, run.read_lines())


run_scenario(check_listing)
