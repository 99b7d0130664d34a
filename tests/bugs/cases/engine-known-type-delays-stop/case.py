"""Bug: Promises: U11, U12 (SIGTERM gives a final checkpoint), U16 (the Slurm script allows 180 s), F18.

Trigger: plain use. 3 nodes with 2 workers; the tasks of one type are short for 100,000 steps and then take 200 ms;
SIGTERM after 10 s. In the control they take 200 ms from the start.
"""

import signal
import time

from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict

TIMEOUT_SECONDS = 180


def check_stop(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), 0 if scenario.is_control else 100000]
    launcher = scenario.start_run("--nodes 3 --workers 2", command, scenario.directory)
    require(poll_until(lambda: read_status("run")["state"] == "running", 30), "the run did not start")
    time.sleep(10)
    launcher.send_signal(signal.SIGTERM)
    exit_status = launcher.poll(TIMEOUT_SECONDS)
    position = read_status("run")["last_acknowledged_position"]
    return (
        exit_status == 143 and position > 0,
        f"a final checkpoint and status 143 within {TIMEOUT_SECONDS} s of SIGTERM",
        f"{'no exit' if exit_status is None else f'status {exit_status}'}, last acknowledged position {position}",
    )


run_scenario(check_stop)
