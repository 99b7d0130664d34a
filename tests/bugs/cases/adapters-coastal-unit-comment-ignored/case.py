"""Bug: `coastal` reads feet as metres although a comment names the unit.

Trigger: the unit follows a number such as a year or a station id, or is joined to a datum. In the control, it
stands alone.
"""

import json

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ROWS = "2024-03-01 00:00,0\n2024-03-01 12:00,2\n"
REFERENCE = "time,elevation (ft)\n" + ROWS
COMMENTS = ["Hourly levels 2024 (feet)", "Station 8518750, feet, MLLW", "Levels in ft-NAVD88"]
TRIGGERS = [f"# {comment}\ntime,elevation\n{ROWS}" for comment in COMMENTS]
CONTROL = "# Hourly levels (feet)\ntime,elevation\n" + ROWS
OPTIONS: list[str] = []


def compute_checksum(scenario: Scenario, text: str) -> str:
    directory = scenario.create_directory(scenario.create_unique_path("work"))
    (directory / "forcing.csv").write_text(text)
    command = [scenario.prefix / "bin/coastal", "--forcing", "forcing.csv", "--steps", 40, *OPTIONS]
    result = scenario.complete_run("--nodes 1 --workers 1", command, directory)
    if result.status == 1 and "forcing.csv: line" in result.error:
        return "refused"
    require(result.status == 0, result.describe_result())
    return str(json.loads(result.output.splitlines()[-1])["checksum"])


def check_forcing(scenario: Scenario) -> Verdict:
    expected = compute_checksum(scenario, REFERENCE)
    require(expected != "refused", "the reference file was refused")
    texts = [CONTROL] if scenario.is_control else TRIGGERS
    misread = [text.splitlines()[0] for text in texts if compute_checksum(scenario, text) not in (expected, "refused")]
    return not misread, f"the checksum {expected} or a refusal", f"another checksum for {misread}"


run_scenario(check_forcing)
