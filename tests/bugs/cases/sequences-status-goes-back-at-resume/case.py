"""Bug: At the start of `--resume`, the status shows the checkpoint before the last acknowledged one.

Trigger: The run is killed after two checkpoints, and the disk of the resume is slow. The control reads the status
before the resume.
"""

import os

from harness.processes import kill_all, wait_until
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

LAST_POSITION = 8 + 9 * 7  # The model requests checkpoints after the steps 5 and 7.


def check_status(scenario: Scenario) -> Verdict:
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    library = scenario.build_program("slow_state_sync.c", "-shared", "-fPIC", is_linked_with_reprise=False)
    command = [scenario.build_program("periodic_history_model.cpp"), 1, 12, 1, "-", faults]
    options = ["--nodes", 2, "--checkpoint-interval", 1000]
    run = LocalRun(scenario)
    (faults / "gate-9").touch()
    run.start_launcher(options, command)
    wait_until(lambda: run.get_checkpoint_position() == LAST_POSITION, "the second checkpoint")
    kill_all([run.launcher])
    epoch = run.query_status()["epoch"]
    if not scenario.is_control:
        os.environ["LD_PRELOAD"] = library
        run.start_launcher([*options, "--resume"], command)
        wait_until(lambda: (status := run.query_status())["epoch"] > epoch and status["state"] == "running",
                   "the resume")
    position = run.get_checkpoint_position()
    return position == LAST_POSITION, f"the position {LAST_POSITION}", position


run_scenario(check_status)
