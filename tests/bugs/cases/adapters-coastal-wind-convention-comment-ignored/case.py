"""Bug: `coastal` reverses the wind although a comment says that the direction is where it blows to.

Trigger: the comment has `blows to` or `going to`. The control has `blowing to`.
"""

import json

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

TABLE = "time,wind_speed,wind_direction\n0,20,90\n9000,20,90\n"
REFERENCE = TABLE.replace(",90\n", ",270\n")
TRIGGERS = [f"# {comment}\n{TABLE}" for comment in ["Direction the wind blows to", "Direction (going to)"]]
CONTROL = "# Direction the wind is blowing to\n" + TABLE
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
