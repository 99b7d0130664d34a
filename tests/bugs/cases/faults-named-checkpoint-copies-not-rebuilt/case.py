"""Bug: Promises: F6 (a missing copy is rebuilt, "also while the run continues"), U4 (named checkpoints are kept with
three copies).

Trigger: default settings, 5 nodes. The pack files of node 0 are lost, 8 checkpoints later those of node 1, 8 later
those of node 2. No process fails.
"""

import signal
import subprocess
from pathlib import Path

from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict

CHECKPOINTS_BETWEEN_LOSSES = 8


def wait_for_checkpoints(count):
    for _ in range(count):
        position = read_status("run")["last_acknowledged_position"]
        require(
            poll_until(lambda: read_status("run")["last_acknowledged_position"] > position, 20),
            "checkpoints have stopped",
        )


def check_named_checkpoint(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp", output="model")
    launcher = scenario.start_reprise(
        "run", "--nodes", 5, "--run-directory", "run", "--", model, 1000000, 0, name="run"
    )
    require(
        poll_until(lambda: read_status("run")["last_acknowledged_position"] > 2000, 30), "no checkpoint after spin-up"
    )
    for node in range(3):
        for path in [] if scenario.is_control else Path(f"run/node-{node}/checkpoints").glob("*.pack"):
            path.unlink(missing_ok=True)
        wait_for_checkpoints(CHECKPOINTS_BETWEEN_LOSSES)
    launcher.send_signal(signal.SIGTERM)
    require(launcher.poll(30) == 143, "the run did not stop")
    result = subprocess.run(
        [scenario.reprise, "export", "--run-directory", "run", "--checkpoint", "spin-up", "spin-up.zarr"],
        capture_output=True,
        text=True,
        check=False,
    )
    return (
        result.returncode == 0,
        f"spin-up to survive the loss of one node's copies at a time, {CHECKPOINTS_BETWEEN_LOSSES} checkpoints apart",
        f"status {result.returncode} from reprise export: {result.stderr[:160]}",
    )


run_scenario(check_named_checkpoint)
