"""Bug: `coastal` reads local times as UTC although a comment names their zone.

Trigger: the comment has a pair such as `EST/EDT`, or an offset with an en dash. The control has `EST` alone.
"""

import json

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ROWS = "2024-03-01 00:00,0\n2024-03-01 12:00,2\n"
REFERENCE = "time (UTC-5),elevation\n" + ROWS
COMMENTS = ["Times are EST/EDT", "Times in UTC\u20135", "Times are US Eastern"]
TRIGGERS = [f"# {comment}\ntime,elevation\n{ROWS}" for comment in COMMENTS]
CONTROL = "# Times are EST\ntime,elevation\n" + ROWS
OPTIONS = ["--start-date", "2024-03-01T06:00"]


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
