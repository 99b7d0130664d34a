"""Bug: One buffered `fprintf` in each step makes a loop of short tasks about 100 times slower.

Trigger: Each of 300,000 steps launches two tasks and adds a line to a log with `fprintf`. No task reads a file.

Control: The program formats with `snprintf` and writes with `fputs`.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_DURATION_SECONDS = 4


def check_duration(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"), 120)
    words = actual.output.split()
    is_right = actual.status == 0 and words[0] == "300000" and float(words[1]) < MAX_DURATION_SECONDS
    return is_right, f"the level 300000 within {MAX_DURATION_SECONDS} s", actual.describe_result()


run_scenario(check_duration)
