"""Bug: Ctrl-C does not end a run whose standard error is blocked.

Trigger: `reprise run ... 2>&1 | less` with a program that logs to standard error; SIGINT once the pipe is full.
"""

import signal
import subprocess
import time

from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    # Nobody reads the pipe, as with `reprise run ... 2>&1 | less`. The control redirects only standard output.
    streams = (
        {"stdout": subprocess.PIPE} if scenario.is_control else {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    )
    process = scenario.start_process(
        [scenario.reprise, "run", "--nodes", "2", "--", model], scenario.create_directory("work"), "run", **streams
    )
    time.sleep(5)  # The pipe is full by now.
    if process.poll() is not None:
        raise ScenarioError("the run has ended early")
    process.send_signal(signal.SIGINT)
    exit_status = process.wait_for_exit(15).status
    return (
        exit_status == 130,
        "status 130 at once",
        "a launcher that still runs after 15 s" if exit_status is None else f"status {exit_status}",
    )


run_scenario(check_product)
