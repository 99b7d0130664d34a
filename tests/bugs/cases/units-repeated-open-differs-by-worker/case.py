"""Bug: Fortran tasks that repeat the OPEN of a connected file get one position for each worker (status 0).

Trigger: every task opens the file, and none closes it. In the control, only the first task opens it.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("read_forcing.f90"), "control" if scenario.is_control else "trigger"]
    results = []
    for index, options in enumerate(["--sequential", "--nodes 1 --workers 4"]):
        directory = scenario.create_directory(f"work-{index}")
        (directory / "forcing.txt").write_text("".join(f"{row}\n" for row in range(1, 21)))
        results.append(scenario.complete_run(options, command, directory).result)
    expected = [(0, "".join(f"{row}\n" for row in range(1, 21)))] * 2
    return results == expected, expected, results


run_scenario(check_output)
