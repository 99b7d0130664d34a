"""Bug: The CLOSE of an unconnected unit ends the connection that a concurrent Fortran task is opening.

Trigger: Each task executes `close (10)` before its OPEN of unit 10. The control omits that CLOSE.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_tables(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("read_tables.f90"), "control" if scenario.is_control else "trigger"]
    results = []
    for run_index, options in enumerate(["--sequential", "--nodes 1 --workers 2"]):
        directory = scenario.create_directory(f"work-{run_index}")
        for index in range(8):
            (directory / f"table_{index}").write_text(f"{index}\n")
        process = scenario.complete_run(options, command, directory, 130)
        lines = process.output.splitlines()
        results.append((process.status, len(lines), sorted(set(lines), key=len)[:3], process.error[:300]))
    expected = [(0, 0, [], "")] * 2
    return results == expected, expected, results


run_scenario(check_tables)
