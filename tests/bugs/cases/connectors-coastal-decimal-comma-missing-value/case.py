"""Bug: `coastal` uses a declared missing value as a water level if it is written with a decimal comma.

Trigger: a file with semicolons and decimal commas, the line `# Missing value: -9,9`, and a row `3600;-9,9`. The
control declares `-9.9`.
"""

import json

from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ROWS = "time;elevation\n0;0,1\n3600;-9,9\n7200;0,3\n86400;0,3\n"
TRIGGER_TEXT = "# Missing value: -9,9\n" + ROWS
CONTROL_TEXT = "# Missing value: -9.9\n" + ROWS
REFERENCE_TEXT = ROWS.replace("-9,9", "")
OPTIONS = "--steps 100 --maximum-forcing-gap 9000".split()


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
