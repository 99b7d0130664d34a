"""Bug: Updating the header of a history file with `fprintf` copies the whole file in each step.

Trigger: Each of 300 steps launches tasks, rewrites the 17-byte header with `rewind` and `fprintf`, and appends 256
KiB. No task reads a file. The case takes 200 steps and reads a field every 20, to bound the disk space.

Control: The program formats the header with `snprintf` and writes it with `fputs`.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_DURATION_SECONDS = 1


def check_duration(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"), 120)
    words = actual.output.split()
    is_right = actual.status == 0 and words[0] == "200" and float(words[1]) < MAX_DURATION_SECONDS
    return is_right, f"the level 200 within {MAX_DURATION_SECONDS} s", actual.describe_result()


run_scenario(check_duration)
