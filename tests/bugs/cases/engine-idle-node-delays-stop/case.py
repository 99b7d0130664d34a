"""Bug: Promises: U11, U12 (SIGTERM gives a final checkpoint), F18.

Trigger: 3 nodes and 2 tiles. The tasks of one type are short for 500,000 steps and then take 10 ms, and the node
without a tile is by then thousands of steps ahead. With tasks of 200 ms, the timeout would correspond to 200 s. In the
control the tasks take 10 ms from the start.
"""

import signal
import time

from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict

TIMEOUT_SECONDS = 10


def check_stop(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), 0 if scenario.is_control else 500000]
    launcher = scenario.start_run("--nodes 3 --workers 1 --placement static", command, scenario.directory)
    require(poll_until(lambda: read_status("run")["state"] == "running", 30), "the run did not start")
    time.sleep(5)
    launcher.send_signal(signal.SIGTERM)
    exit_status = launcher.poll(TIMEOUT_SECONDS * (6 if scenario.is_control else 1))
    return exit_status == 143, f"status 143 within {TIMEOUT_SECONDS} s of SIGTERM", f"status {exit_status}"


run_scenario(check_stop)
