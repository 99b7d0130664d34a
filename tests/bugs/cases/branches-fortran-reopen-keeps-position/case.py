"""Bug: a Fortran task's OPEN continues at the position of an earlier task, although that unit was closed (status 0).

Trigger: a task leaves input unit 10 open, and the program then opens and closes unit 10, with several workers.
In the control, the task closes its unit.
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
