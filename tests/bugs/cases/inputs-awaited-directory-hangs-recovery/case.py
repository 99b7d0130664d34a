"""Bug: A recovery waits for ever for a file that exists, since the fast-forward hides its directory or its link.

Trigger: The set-up waits for delivery/ready, whose directory appears with it, or for a symbolic link. Rank 0 is killed
after a checkpoint. The control omits the failure.
"""

import time

from harness.processes import run_checked
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

DELIVERIES = {
    "delivery/ready": "mkdir staging; printf 3 > staging/ready; mv staging delivery",
    "latest": "printf 3 > day-1; ln -s day-1 latest",
}


def run_delivery(scenario: Scenario, path: str) -> int | None:
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py"), path])
    run.wait_for_line("waiting")
    time.sleep(1)
    run_checked("sh", "-ec", f"cd {run.working_directory}; {DELIVERIES[path]}")
    run.wait_for_line("step 10")
    if not scenario.is_control:
        run.kill_program(0)
    return run.wait_for_exit(15)


def check_recoveries(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    statuses = {path: run_delivery(scenario, path) for path in DELIVERIES}
    return all(status == 0 for status in statuses.values()), "status 0", statuses


run_scenario(check_recoveries)
