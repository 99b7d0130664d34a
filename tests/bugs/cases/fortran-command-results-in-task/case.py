"""Bug: `print *, reprise_compute_checksum()` hangs for ever if a pending task calls `system`.

The task's commands must give the results that they give in the main program.

Control: `print` follows the blocking call.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_commands(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.f90"), "before" if scenario.is_control else "inside"]
    process = scenario.complete_run("--nodes 1 --workers 2", command, scenario.create_directory("work"))
    is_right = process.status == 0 and process.output.endswith("T\n")
    return is_right, "status 0 and equal results", process.describe_result()


run_scenario(check_commands)
