"""Bug: Behind `awk` or `perl`, a recovery repeats lines if they show a timing.

Trigger: `./model | awk '{ print }'` (mawk, the default on Debian), where each line ends with the duration of its
step, whose number of digits varies. One agent is killed.

Control: The timing has a fixed width.
"""

import signal

from harness.processes import require, send_signal, wait_until
from harness.scenario import PYTHON, Scenario, find_agent, read_status, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 1200


def check_output(scenario: Scenario) -> Verdict:
    model = f"{PYTHON} {scenario.copy_source('timed_steps.py')} {'8.5f' if scenario.is_control else 'g'}"
    for attempt in range(3):
        directory = scenario.create_directory(f"work-{attempt}")
        process = scenario.start_run("--nodes 3 --workers 1", ["bash", "-c", model + " | awk '{ print }'"], directory)
        wait_until(lambda: read_status(directory / "run")["last_acknowledged_position"] > 3000, "a checkpoint")
        send_signal([find_agent(process, 1)], signal.SIGKILL)
        steps = [int(line.split()[1]) for line in process.wait_for_exit(60).output.splitlines()]
        require("epoch 2 starts" in process.error, "the kill caused no recovery")
        is_exact = process.status == 0 and steps == list(range(STEP_COUNT))
        if not is_exact:
            break
    return (
        is_exact,
        f"status 0 and {STEP_COUNT} steps",
        f"status {process.status}, {len(steps) - len(set(steps))} steps repeated, {STEP_COUNT - len(set(steps))} lost",
    )


run_scenario(check_output)
