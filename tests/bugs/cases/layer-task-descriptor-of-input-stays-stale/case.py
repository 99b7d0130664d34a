"""Bug: An input that tasks keep open never shows what `main` later writes to it (status 0).

Trigger: flux.txt exists before the run. The first task opens it, and later ones read it through that descriptor. `main`
waits for each launch, and then overwrites the file.

Control: `main` writes the file before the first launch too.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "1 2 3 "


def check_output(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    (directory / "flux.txt").write_text("1")
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    is_right = actual.status == 0 and actual.output.split() == EXPECTED_OUTPUT.split()
    return is_right, f"status 0, {EXPECTED_OUTPUT!r}", actual.describe_result()


run_scenario(check_output)
