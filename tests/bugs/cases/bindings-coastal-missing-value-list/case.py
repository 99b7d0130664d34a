"""Bug: `coastal` uses a declared missing value as a water level.

Trigger: the note `Missing values: -5,999`. The control has a blank after the comma.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_missing_value(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    note = "# Missing values: -5, 999" if scenario.is_control else "# Missing values: -5,999"
    (directory / "forcing.csv").write_text(f"{note}\ntime,elevation\n0,0.5\n600,-5\n3600,0.6\n")
    command = [scenario.prefix / "bin/coastal", "--forcing", "forcing.csv", "--steps", 3]
    result = scenario.complete_run("--nodes 1 --workers 1", command, directory)
    return result.status == 1 and "forcing.csv: line" in result.error, "an error with a line", f"status {result.status}"


run_scenario(check_missing_value)
