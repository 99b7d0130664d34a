"""Bug: `coastal` exchanges day and month although the forcing file declares their order.

Trigger: the format has single letters, or stands in a comment. The control has `mm.dd.yyyy` in the header.
"""

import json

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

REFERENCE = "time,elevation\n2024-03-01 00:00,0\n2024-03-02 00:00,2\n"
ROWS = "03.01.2024 00:00,0\n03.02.2024 00:00,2\n"
TRIGGERS = [
    "time (m.d.yyyy),elevation\n" + ROWS,
    "# Date format: MM.DD.YYYY\ntime,elevation\n" + ROWS,
    "# format: yyyy-dd-mm\ntime,elevation\n2024-01-03 00:00,0\n2024-02-03 00:00,2\n",
]
CONTROL = "time (mm.dd.yyyy),elevation\n" + ROWS


def compute_checksum(scenario: Scenario, text: str) -> str:
    directory = scenario.create_directory(scenario.create_unique_path("work"))
    (directory / "forcing.csv").write_text(text)
    command = [scenario.prefix / "bin/coastal", "--forcing", "forcing.csv", "--steps", 40]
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
