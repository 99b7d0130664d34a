"""Bug: `coastal` reads the UTC times of an NDBC table as local ones, and shifts the wind by 5 hours, with status 0.

Promise: C6 (exact or refused), and C9. Reprise 0.7.0 reads them as UTC.
Trigger: A spreadsheet has saved an NDBC file with both header rows, but without the columns after WSPD. `--time-zone`
is given, as other sources need it. The NDBC's own supplemental files are shifted too. The control keeps GST.
Cause: has_ndbc_header (examples/coastal/io/forcing_selection.cpp) needs one fixed order of the titles, and GST unless
blanks separate them. It does not consider the NDBC's second row, "#yr mo dy hr mn".
"""

import json

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ROWS = [
    "#YY,MM,DD,hh,mm,WDIR,WSPD,GST",
    "#yr,mo,dy,hr,mn,degT,m/s,m/s",
    "2024,03,01,00,00,270,5,6",
    "2024,03,01,12,00,270,15,16",
]


def compute_checksum(scenario: Scenario, rows: list[str], *options: str) -> str:
    directory = scenario.create_directory(scenario.create_unique_path("work"))
    (directory / "wind.csv").write_text("\n".join(rows) + "\n")
    command = [scenario.prefix / "bin/coastal", "--forcing", "wind.csv", "--steps", 20, *options]
    result = scenario.complete_run("--nodes 1 --workers 1", [*command, "--start-date", "2024-03-01 06:00Z"], directory)
    if result.status == 1 and "wind.csv: line" in result.error:
        return "refused"
    require(result.status == 0, result.describe_result())
    return str(json.loads(result.output.splitlines()[-1])["checksum"])


def check_forcing(scenario: Scenario) -> Verdict:
    expected = compute_checksum(scenario, ROWS)
    require(expected != "refused", "the reference file was refused")
    rows = ROWS if scenario.is_control else [row.rpartition(",")[0] for row in ROWS]
    actual = compute_checksum(scenario, rows, "--time-zone", "UTC-5")
    return actual in (expected, "refused"), f"the checksum {expected} or a refusal", actual


run_scenario(check_forcing)
