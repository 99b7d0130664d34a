"""Bug: With `--time-zone`, `coastal` shifts a file whose comment says `All times are UTC`.

Trigger: that comment, dates without a zone, and `--time-zone America/New_York`, which another forcing file of the
run may need, such as daily values of the USGS. The control has `# Time zone: UTC`.
"""

import json

from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ROWS = "".join(f"2024-03-01 {hour:02}:00,{hour / 50}\n" for hour in range(24))
TRIGGER_TEXT = "# All times are UTC\ntime,elevation\n" + ROWS
CONTROL_TEXT = "# Time zone: UTC\ntime,elevation\n" + ROWS
REFERENCE_TEXT = "time (UTC),elevation\n" + ROWS
OPTIONS = "--steps 100 --start-date 2024-03-01T06:00 --time-zone America/New_York".split()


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
