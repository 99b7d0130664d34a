"""Bug: After a power loss and `--resume`, the chunks that `main` had copied into a history are empty files. The status
is 0.

Promises: H3, F1, O1.
Trigger: On one machine, `main` copies `spin-up.zarr` to `history.zarr`, and appends to the copy. The power fails after
a checkpoint. Any other file that `main` has written into a history is emptied too. The control's writes reach the disk.
Cause: The file layer takes an append for a launch that replaces the whole store, so it neither syncs nor regenerates
the program's files there. The publisher syncs only its own.
"""

import os

from harness.disk_image import DiskImage, crash_machine
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference, read_tree, write_tree
from harness.verdict import Verdict, select_outcome


def check_power_loss(scenario: Scenario) -> Verdict:
    gate_path = scenario.create_directory("gate") / "open"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path.parent)
    model = [PYTHON, scenario.copy_source("model.py")]
    command = [*model, 4, 8, gate_path.parent]
    gate_path.touch()
    _, history_files = scenario.run_reference([*model, 1, 3, gate_path.parent])
    initial_files = {name.replace("history", "spin-up"): content for name, content in history_files.items()}
    _, expected_files = scenario.run_reference(command, initial_files)
    gate_path.unlink()

    disk = DiskImage("disk")
    directory = scenario.create_directory("disk/work")
    write_tree(directory, initial_files)
    disk.sync_files()
    run_directory = disk.mount_point / "run"
    options = ["--quiet", "--nodes", 2, "--workers", 1, "--checkpoint-interval", 60, "--run-directory", run_directory]
    launcher = scenario.start_reprise("run", *options, "--", *command, cwd=directory)
    scenario.wait_for_checkpoint(run_directory, 12)
    crash_machine([launcher], [disk], keeps_unsynced_writes=scenario.is_control)
    gate_path.touch()
    launcher = scenario.run_reprise("run", *options, "--resume", "--", *command, cwd=directory)
    files = read_tree(directory)
    outcome = select_outcome(launcher.status == 0 and files == expected_files, launcher.status == 1)
    return outcome, "status 0, equal files", f"status {launcher.status}, {describe_difference(expected_files, files)}"


run_scenario(check_power_loss)
