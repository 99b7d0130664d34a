"""Bug: If the tasks of a node read more than 64 files that `main` has written, each `open` copies the whole file.

Trigger: The set-up writes 80 forcing files of 2 MiB and never changes them. In each of 100 steps, tasks read 8 bytes
of each.

Control: There are 60 files.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_DURATION_SECONDS = 4


def check_duration(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"), 120)
    words = actual.output.split()
    is_right = actual.status == 0 and words[0] == "8000" and float(words[1]) < MAX_DURATION_SECONDS
    return is_right, f"the level 8000 within {MAX_DURATION_SECONDS} s", actual.describe_result()


run_scenario(check_duration)
