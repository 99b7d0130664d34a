"""Bug: A recovery misses a file that the first run has waited for and read, and takes a default. The status is 0.

Trigger: The set-up polls for delivery/ready, whose directory appears with it. Rank 0 is killed after a checkpoint. The
control omits the failure.
"""

import time

from harness.processes import run_checked
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

DELIVERY = "mkdir staging; printf delivered > staging/ready; mv staging delivery"


def check_recovery(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("waiting")
    time.sleep(1)
    run_checked("sh", "-ec", f"cd {run.working_directory}; {DELIVERY}")
    run.wait_for_line("step 10")
    if not scenario.is_control:
        run.kill_program(0)
    status, result = run.wait_for_exit(), run.read_files().get("result.txt")
    return (status, result) == (0, b"delivered"), "status 0, b'delivered'", format_outcome(run, status, result)


run_scenario(check_recovery)
