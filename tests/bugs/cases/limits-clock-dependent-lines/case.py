"""Bug: A resume silently drops lines if the repeated steps print fewer messages, because those depend on the clock.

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
    lines = run.read_lines()
    # The number of lines violates a precondition. The run must report that, and keep the dropped lines in its log.
    if not scenario.is_control and "has another text after the restart" in run.launcher.error:
        lines = list(dict.fromkeys((run.run_directory / "node-0/program.log").read_text().splitlines()))
    steps = [int(line.split()[1]) for line in lines if line.startswith("step ")]
    return (
        status == 0 and steps == list(range(STEP_COUNT)),
        f"status 0 and each of {STEP_COUNT} lines",
        f"status {status}, {STEP_COUNT - len(set(steps))} lost and {len(steps) - len(set(steps))} repeated lines",
    )


run_scenario(check_lines)
