"""Bug: the OPEN of a Fortran task does not close the program's file of that unit, so rows are missed (status 0).

Trigger: the program writes grid.txt as unit 10 without a CLOSE. The task opens another file as unit 10, and then reads
grid.txt as unit 11. In the control, the program closes its unit.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("count_rows.f90"), "control" if scenario.is_control else "trigger"]
    results = []
    for index, options in enumerate(["--sequential", "--nodes 1 --workers 4"]):
        directory = scenario.create_directory(f"work-{index}")
        (directory / "settings.txt").write_text("3\n")
        results.append(scenario.complete_run(options, command, directory).result)
    expected = [(0, "5\n")] * 2
    return results == expected, expected, results


run_scenario(check_output)
