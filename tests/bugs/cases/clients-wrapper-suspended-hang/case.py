"""Bug: A suspended program under a wrapper script is never detected: the run hangs, and SIGTERM does not stop it.

Trigger: `reprise run -- sh -c './model && true'`, and SIGSTOP to one node's model process.
"""

import signal

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_pause(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    model = f"{PYTHON} {scenario.copy_source('steps.py')}"
    command = ["sh", "-c", f"exec {model}" if scenario.is_control else f"{model} && true"]
    process = scenario.start_run("--nodes 2 --spares 1 --workers 1", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    scenario.signal_program(directory / "run", 1, signal.SIGSTOP, is_wrapped=not scenario.is_control)
    actual = process.wait_for_exit(45)
    return (
        actual.status == 0 and actual.output.endswith("step 40 80.0\n"),
        "status 0, 'step 40 80.0'",
        actual.describe_result(),
    )


run_scenario(check_pause)
