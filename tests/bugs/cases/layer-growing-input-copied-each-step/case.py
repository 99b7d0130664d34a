"""Bug: A task that reads the last record of a file to which `main` appends makes the agent copy the whole file.

Trigger: In each of 200 steps, `main` appends 1 MiB to a forcing file, launches tasks that read 8 bytes of the new
record, and waits for them.

Control: `main` writes each record to a file of its own.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_DURATION_SECONDS = 3


def check_duration(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"), 120)
    words = actual.output.split()
    is_right = actual.status == 0 and words[0] == "200" and float(words[1]) < MAX_DURATION_SECONDS
    return is_right, f"the level 200 within {MAX_DURATION_SECONDS} s", actual.describe_result()


run_scenario(check_duration)
