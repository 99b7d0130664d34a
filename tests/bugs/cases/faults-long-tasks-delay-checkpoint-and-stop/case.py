"""Bug: Promises: U11, U12 (SIGTERM gives a final checkpoint; tasks delay it by at most 20 s), U16 (the Slurm script
allows 180 s), F18 (a failure costs 2 to 13 s).

Trigger: plain use. 3 nodes with 2 workers, tasks of 200 ms, no wait in the loop; SIGTERM after 10 s. The control
waits in each step.

The control waits in each step.
"""

import signal
import time

from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict


def check_stop(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    launcher = scenario.start_reprise(
        "run", "--nodes", 3, "--workers", 2, "--run-directory", "run", "--", model, int(scenario.is_control), name="run"
    )
    require(poll_until(lambda: read_status("run")["state"] == "running", 15), "the run did not start")
    time.sleep(10)
    launcher.send_signal(signal.SIGTERM)
    exit_status = launcher.poll(75)
    position = read_status("run")["last_acknowledged_position"]
    return (
        exit_status == 143 and position > 0,
        "a final checkpoint and status 143 within 75 s of SIGTERM",
        f"{'no exit' if exit_status is None else f'status {exit_status}'}, last acknowledged position {position}",
    )


run_scenario(check_stop)
