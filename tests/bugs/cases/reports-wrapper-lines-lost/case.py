"""Bug: reports-wrapper-lines-lost.

Trigger: a wrapper script prints two lines after the program; the run gets SIGTERM and is resumed. The control's
script prints nothing.
"""

import signal

from harness.comparison import run_program
from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def stop_after_checkpoint(scenario):
    def send_sigterm(process, run_directory):
        scenario.wait_for_checkpoint(run_directory, 30)
        process.send_signal(signal.SIGTERM)

    return send_sigterm


def check_scenario(scenario: Scenario) -> Verdict:
    command = [
        "bash",
        scenario.find_source("job.sh"),
        "control" if scenario.is_control else "trigger",
        PYTHON,
        scenario.find_source("printing_steps.py"),
    ]
    first = run_program(
        scenario, command, "--nodes 3 --checkpoint-interval 0.2", during=stop_after_checkpoint(scenario)
    )
    if first.status != 143:
        raise ScenarioError(f"the stopped run ended with status {first.status}")
    second = run_program(scenario, command, "--nodes 3 --resume", previous=first, timeout_seconds=45)
    steps = [int(line.split()[1]) for line in (first.output + second.output).splitlines() if line.startswith("step ")]
    missing_steps = sorted(set(range(400)) - set(steps))
    return (
        steps == list(range(400)) and second.status == 0,
        "400 step lines and status 0",
        f"{len(steps)} step lines, without {missing_steps[:5]}, and status {second.status}",
    )


run_scenario(check_scenario)
