"""Bug: INQUIRE reports a unit that a finished task has left open as free, so its file is replaced (status 0).

Trigger: the program searches for a free unit with INQUIRE, with several workers. In the control, it uses NEWUNIT.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("read_forcing.f90"), "control" if scenario.is_control else "trigger"]
    results = []
    for index, options in enumerate(["--sequential", "--nodes 1 --workers 4"]):
        directory = scenario.create_directory(f"work-{index}")
        (directory / "forcing.txt").write_text("".join(f"{row}\n" for row in range(1, 21)))
        (directory / "stations.txt").write_text("".join(f"{row}\n" for row in range(101, 121)))
        results.append(scenario.complete_run(options, command, directory).result)
    expected = [(0, "".join(f"{row}\n" for row in range(1, 7)))] * 2
    return results == expected, expected, results


run_scenario(check_output)
