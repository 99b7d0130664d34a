"""Bug: At SIGTERM, a wrapper script sees the status 0 of an unfinished model and runs its success steps; output lines
are lost.

Trigger: `reprise run -- sh -c './model && touch SUCCESS && echo ...'`, SIGTERM to the launcher, then `--resume`.
"""

import signal

from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_stop(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    model = f"{PYTHON} {scenario.copy_source('steps.py')}"
    command = ["sh", "-c", f"{model} && touch SUCCESS && echo the model has succeeded"]
    options = "--nodes 2 --workers 1"
    process = scenario.start_run(options, command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    process.send_signal(signal.SIGINT if scenario.is_control else signal.SIGTERM)
    first = process.wait_for_exit(40)
    if first.status not in (130, 143):
        raise ScenarioError(f"the first run was not stopped: {first.describe_result()}")
    has_early_marker = (directory / "SUCCESS").exists()
    second = scenario.complete_run(f"{options} --resume", command, directory, 40)
    lines = (first.output + second.output).splitlines()
    missing_steps = [step for step in range(1, 41) if f"step {step} {2.0 * step}" not in lines]
    template = "SUCCESS after the stop: {}, success lines: {}, missing step lines: {}, status {}"
    expected = template.format(False, 1, [], 0)
    actual = template.format(has_early_marker, lines.count("the model has succeeded"), missing_steps, second.status)
    return actual == expected, expected, actual


run_scenario(check_stop)
