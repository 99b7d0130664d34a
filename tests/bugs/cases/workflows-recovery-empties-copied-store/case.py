"""Bug: A recovery deletes the files of a store that was saved before an acknowledged checkpoint. The status is 0.

Trigger: the job script copies the initial state with `cp -r initial.zarr state.zarr`, the model loads `state.zarr` and
saves it again, and rank 0 is killed after the next checkpoint. `cp` creates files with O_EXCL, so the journal marks the
members as temporary. `save_fields` does not clear that flag, and the next writer removes them.
"""

import json
import struct
from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict


def write_initial_state(directory: Path) -> None:
    array = {"zarr_format": 2, "shape": [4], "chunks": [4], "dtype": "<f8", "order": "C"}
    metadata = json.dumps(array | {"compressor": None, "filters": None, "fill_value": None})
    write_tree(
        directory / "initial.zarr",
        {".zgroup": '{"zarr_format": 2}', "level/.zarray": metadata, "level/0": struct.pack("4d", 1, 2, 3, 4)},
    )


def check_saved_store(scenario: Scenario) -> Verdict:
    command = ["bash", "-c", f"cp -r initial.zarr state.zarr && {PYTHON} {scenario.copy_source('model.py')}"]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_named_checkpoint(run_directory, "saved")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command, prepare=write_initial_state)
    fault = None if scenario.is_control else kill_rank_zero
    return compare_results(expected, run_program(scenario, command, "--nodes 2", write_initial_state, fault, 60))


run_scenario(check_saved_store)
