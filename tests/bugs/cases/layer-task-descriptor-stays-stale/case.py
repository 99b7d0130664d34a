"""Bug: A file that tasks keep open never shows what `main` writes before later launches (status 0).

Trigger: The first task of each process opens `flux.txt`, and later ones read it again through that descriptor. In
each step, `main` rewrites the file, launches the tasks and waits for them, so there is no race.

Control: Each task opens the file.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "1 2 3 4 5 6\n"


def check_output(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    actual = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    return actual.result == (0, EXPECTED_OUTPUT), f"status 0, {EXPECTED_OUTPUT!r}", actual.describe_result()


run_scenario(check_output)
