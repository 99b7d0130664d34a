"""Bug: under -std=f2008, a task continues in a file that the program has opened after its launch (status 0).

Trigger: both open table.txt as unit 10 at the same time. In the control, the program has closed it by then.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("read_table.f90", "-std=f2008"), "control" if scenario.is_control else "trigger"]
    results = []
    for index, options in enumerate(["--sequential", "--nodes 1 --workers 4"]):
        directory = scenario.create_directory(f"work-{index}")
        (directory / "table.txt").write_text("".join(f"{row}\n" for row in range(1, 21)))
        results.append(scenario.complete_run(options, command, directory).result)
    expected = [(0, "1\n")] * 2
    return results == expected, expected, results


run_scenario(check_output)
