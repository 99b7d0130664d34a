"""Bug: A recovery uses a file that was absent when the run looked for it. The status is 0.

Trigger: The user creates override.txt after the look-up, and rank 0 is killed before a checkpoint.

Control: Rank 0 is killed, but no file is created.
"""

import socket
from pathlib import Path

from harness.comparison import run_program
from harness.processes import Process, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_recovery(scenario: Scenario) -> Verdict:
    def add_file_and_kill(launcher: Process, run_directory: str) -> None:
        wait_until(lambda: "before" in launcher.output, "the first line")
        if not scenario.is_control:
            Path(run_directory.removesuffix(".run"), "override.txt").touch()
        scenario.signal_program(run_directory, 0)
        listener.listen()

    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        command = [PYTHON, scenario.copy_source("model.py"), listener.getsockname()[1]]
        result = run_program(scenario, command, "--nodes 2 --checkpoint-interval 0", None, add_file_and_kill)
    expected = (0, "before False\nafter False\n")
    is_refused = not scenario.is_control and result.status == 1 and "override.txt" in result.error
    actual = (result.status, result.output)
    return actual == expected or is_refused, expected, (*actual, result.error[-200:])


run_scenario(check_recovery)
