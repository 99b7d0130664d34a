"""Bug: `coastal` refuses a table whose row of units has "years,months,days,hours", which Reprise 0.7.0 reads.

Promise: C6 (only ambiguous zones are refused). The message is: unknown time zone "yearsmonthsdays".
Trigger: The date is in several columns, and the row of units spells them in the plural. The control has the singular.
Cause: TableReader::assign_unit (examples/coastal/io/forcing_table.cpp) takes any text below a part of a date for a
zone, unless it is one of the date_part_names.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_forcing(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    units = "year,month,day,hour,m" if scenario.is_control else "years,months,days,hours,m"
    (directory / "tide.csv").write_text(f"year,month,day,hour,level\n{units}\n2024,3,1,0,0.1\n2024,3,1,12,1.2\n")
    command = [scenario.prefix / "bin/coastal", "--forcing", "tide.csv", "--steps", 20]
    result = scenario.complete_run("--nodes 1 --workers 1", command, directory)
    return select_outcome(result.status == 0, result.status == 1), "status 0", f"{result.status} {result.error[-200:]}"


run_scenario(check_forcing)
