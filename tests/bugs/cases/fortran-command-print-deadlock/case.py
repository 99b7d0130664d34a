"""Bug: `print *, reprise_compute_checksum()` hangs for ever if a pending task calls `execute_command_line`.

Control: The task only prints.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_print(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("command_in_print.f90"), "print" if scenario.is_control else "command"]
    result = scenario.complete_run("--nodes 1 --workers 1", command, scenario.create_directory("work"), 20)
    return result.status == 0 and len(result.output.splitlines()) == 2, "status 0 and 2 lines", result.describe_result()


run_scenario(check_print)
