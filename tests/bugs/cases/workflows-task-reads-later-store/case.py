"""Bug: After a recovery, a task reads the version of a store that the program saves later. The status is 0.

Trigger: a task on rank 1 reads the previous job's `state.zarr` with zarr. `save_fields` then replaces that store, and
rank 0 is killed before the next checkpoint. `add_output` keeps an original store only if rank 0 itself has used it.
"""

import json
import struct
from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict


def write_initial_state(directory: Path) -> None:
    array = {"zarr_format": 2, "shape": [4], "chunks": [4], "dtype": "<f8", "order": "C"}
    metadata = json.dumps(array | {"compressor": None, "filters": None, "fill_value": None})
    write_tree(
        directory / "state.zarr",
        {".zgroup": '{"zarr_format": 2}', "level/.zarray": metadata, "level/0": struct.pack("4d", 1, 2, 3, 4)},
    )


def check_task_input(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        wait_until(Path(run_directory.removesuffix(".run"), "state.zarr/.zmetadata").exists, "the new store")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command, "--sequential", write_initial_state)
    fault = None if scenario.is_control else kill_rank_zero
    actual = run_program(scenario, command, "--nodes 2 --checkpoint-interval 60", write_initial_state, fault, 60)
    return compare_results(expected, actual)


run_scenario(check_task_input)
