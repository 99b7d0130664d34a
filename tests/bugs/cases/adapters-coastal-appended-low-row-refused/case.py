"""Bug: `--resume` of `coastal` refuses an appended forcing row that the run has not reached.

Trigger: the built-in lagoon with an output directory, and an appended elevation below -3 m. The control appends -2.5 m.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_appended_row(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    rows = "time,elevation\n0,0\n3600,0.5\n72000,0.2\n"
    (directory / "forcing.csv").write_text(rows)
    command = [scenario.prefix / "bin/coastal", "--forcing", "forcing.csv", "--output-directory", "output", "--steps"]
    first = scenario.complete_run("--nodes 1 --workers 1", [*command, 600], directory)
    require(first.status == 0, first.describe_result())
    (directory / "forcing.csv").write_text(f"{rows}900000,{-2.5 if scenario.is_control else -3.5}\n")
    second = scenario.complete_run("--nodes 1 --workers 1 --resume", [*command, 700], directory)
    return select_outcome(second.status == 0, second.status == 1), "status 0", second.describe_result()


run_scenario(check_appended_row)
