"""Bug: `print *, reprise_compute_checksum()` hangs if a pending task starts a command with `wait=.false.`.

Control: The task only prints.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_print(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("command_in_print.f90"), "print" if scenario.is_control else "no-wait"]
    result = scenario.complete_run("--nodes 1 --workers 1", command, scenario.create_directory("work"), 20)
    return result.status == 0 and len(result.output.splitlines()) == 2, "status 0 and 2 lines", result.describe_result()


run_scenario(check_print)
