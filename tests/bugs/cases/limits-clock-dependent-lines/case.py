"""Bug: A resume drops lines if the repeated steps print fewer messages, because those depend on the clock.

Trigger: The program adds a message to each step of its first seconds, and is interrupted after them.

Control: It prints no messages.
"""

import signal
import time

from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 300
OPTIONS = ["--nodes", 2, "--checkpoint-interval", 0]


def check_lines(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    command = [model, STEP_COUNT, 0 if scenario.is_control else int(time.time()) + 3]
    run = LocalRun(scenario)
    run.start_launcher(OPTIONS, command)
    run.wait_for_line("step 150 ")
    run.launcher.send_signal(signal.SIGINT)
    run.wait_for_exit()
    status = run.run_to_end([*OPTIONS, "--resume"], command, 90)
    steps = [int(line.split()[1]) for line in run.read_lines() if line.startswith("step ")]
    return (
        status == 0 and steps == list(range(STEP_COUNT)),
        f"status 0 and each of {STEP_COUNT} lines",
        f"status {status}, {STEP_COUNT - len(set(steps))} lost and {len(steps) - len(set(steps))} repeated lines",
    )


run_scenario(check_lines)
