"""Bug: a CLOSE of the program misses the unit of an earlier task that has yet to finish (status 0).

Trigger: each task leaves input unit 10 open, and the program closes it without waiting. In the control, the task
closes it.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_rates(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("read_rate.f90"), "control" if scenario.is_control else "trigger"]
    results = []
    for index, options in enumerate(["--sequential", "--nodes 1 --workers 4"]):
        directory = scenario.create_directory(f"work-{index}")
        (directory / "rate.txt").write_text("".join(f"{row}\n" for row in range(1, 21)))
        results.append(scenario.complete_run(options, command, directory).result)
    expected = [(0, "1\n" * 10)] * 2
    return results == expected, expected, results


run_scenario(check_rates)
