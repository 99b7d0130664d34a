"""Bug: `coastal` refuses the columns day, month, year as unknown, and a year written as 2024.0 as "not a finite
number".

Promise: C6. The manual says that the columns may be in any order.
Trigger: that order, or whole numbers with a point, as `numpy.savetxt` and a data frame of floats write them. In the
control, the columns are year, month and day, with integers.
Cause: identify_date_parts (examples/coastal/io/forcing_columns.cpp:118) needs adjacent columns from the year down, and
join_date_parts (examples/coastal/io/forcing_selection.cpp:75) joins their text.
"""

import json

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

REFERENCE = "year,month,day,hour,level\n2024,3,1,0,0\n2024,3,1,12,1.2\n"
TRIGGERS = [
    "day,month,year,hour,level\n1,3,2024,0,0\n1,3,2024,12,1.2\n",
    "year,month,day,hour,level\n2024.0,3.0,1.0,0.0,0.0\n2024.0,3.0,1.0,12.0,1.2\n",
]


def compute_checksum(scenario: Scenario, text: str, *options: str) -> str:
    directory = scenario.create_directory(scenario.create_unique_path("work"))
    (directory / "forcing.csv").write_text(text)
    command = [scenario.prefix / "bin/coastal", "--forcing", "forcing.csv", "--steps", 40, *options]
    result = scenario.complete_run("--nodes 1 --workers 1", [*command, "--start-date", "2024-03-01 06:00"], directory)
    if result.status == 1 and "forcing.csv: line" in result.error:
        return "refused"
    require(result.status == 0, result.describe_result())
    return str(json.loads(result.output.splitlines()[-1])["checksum"])


def check_forcing(scenario: Scenario) -> Verdict:
    expected = compute_checksum(scenario, REFERENCE)
    require(expected != "refused", "the reference file was refused")
    actual = {compute_checksum(scenario, text) for text in ([REFERENCE] if scenario.is_control else TRIGGERS)}
    return select_outcome(actual == {expected}, actual <= {expected, "refused"}), f"the checksum {expected}", actual


run_scenario(check_forcing)
