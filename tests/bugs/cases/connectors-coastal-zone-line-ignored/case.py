"""Bug: `coastal` ignores the line `Time zone: America/New_York` if the times are `hours since DATE`.

Trigger: that line above the header `time (hours since 2024-03-01 00:00),elevation`, with `--start-date`. A second
file, or a hot start, would fix the date as well. The control names the zone after the origin.
"""

import json

from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ROWS = "".join(f"{hour},{hour / 50}\n" for hour in range(24))
TRIGGER_TEXT = "# Time zone: America/New_York\ntime (hours since 2024-03-01 00:00),elevation\n" + ROWS
CONTROL_TEXT = "time (hours since 2024-03-01 00:00 America/New_York),elevation\n" + ROWS
REFERENCE_TEXT = "time (hours since 2024-03-01 05:00),elevation\n" + ROWS
OPTIONS = "--steps 100 --start-date 2024-03-01T06:00".split()


def compute_checksum(scenario: Scenario, name: str, text: str) -> str:
    """Returns the checksum of a run with the forcing `text`, or the message of its refusal."""
    directory = scenario.create_directory(name)
    (directory / "forcing.csv").write_text(text)
    result = scenario.start_process(
        [scenario.prefix / "bin/coastal", "--forcing", "forcing.csv", *OPTIONS], directory
    ).wait_for_exit(30)
    if result.status == 1 and "forcing.csv: line" in result.error:
        return f"a refusal ({result.error.splitlines()[-1]})"
    if result.status != 0:
        raise ScenarioError(result.describe_result())
    return f"the checksum {json.loads(result.output.splitlines()[-1])['checksum']}, standard error {result.error!r}"


def check_scenario(scenario: Scenario) -> Verdict:
    expected = compute_checksum(scenario, "reference", REFERENCE_TEXT)
    actual = compute_checksum(scenario, "work", CONTROL_TEXT if scenario.is_control else TRIGGER_TEXT)
    return actual == expected or actual.startswith("a refusal"), expected, actual


run_scenario(check_scenario)
