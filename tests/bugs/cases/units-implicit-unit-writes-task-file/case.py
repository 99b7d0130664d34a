"""Bug: a WRITE of the program to the unconnected unit 10 goes into the output of a running task (status 0).

Trigger: the task has its output open as unit 10 at that time. In the control, the program writes to unit 20.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("write_trace.f90"), "control" if scenario.is_control else "trigger"]
    results = []
    for index, options in enumerate(["--sequential", "--nodes 1 --workers 4"]):
        directory = scenario.create_directory(f"work-{index}")
        results.append(scenario.complete_run(options, command, directory).result)
    expected = [(0, "1\n")] * 2
    return results == expected, expected, results


run_scenario(check_output)
