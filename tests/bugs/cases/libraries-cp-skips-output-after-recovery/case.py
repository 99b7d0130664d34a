"""Bug: After a recovery, `cp` skips every output that it had copied before: "replaced while being copied".

Trigger: `main` runs `cp -r output backup-STEP` in each step, and rank 0's program is killed once.

Control: no fault.
"""

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_backup(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 3, "--checkpoint-interval", 0.3], [PYTHON, scenario.copy_source("backup_model.py")])
    if not scenario.is_control:
        wait_until(lambda: run.get_checkpoint_position() >= 3, "a checkpoint after 3 tasks")
        run.kill_program(0)
    status = run.wait_for_exit()
    expected = ["files in the last backup: 12"]
    lines = run.read_lines()
    return (status, lines) == (0, expected), f"status 0, {expected}", format_outcome(run, status, lines)


run_scenario(check_backup)
