"""Bug: `write (10, *) reprise_compute_checksum()` hangs for ever if a pending task flushes all units.

Control: The task flushes only its own unit. In both, a child process prints the file that the task has flushed.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_write(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.f90"), "one" if scenario.is_control else "all"]
    result = scenario.complete_run("--nodes 1 --workers 1", command, scenario.create_directory("work"), 20)
    return result.result == (0, "thin layer\n"), "status 0 and the task's line", result.describe_result()


run_scenario(check_write)
