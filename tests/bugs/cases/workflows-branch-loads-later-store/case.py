"""Bug: After `--resume-from`, `load_fields` loads the version of a store that the run saved later. The status is 0.

Trigger: the model names a checkpoint, loads the previous job's `state.zarr`, and saves it at its end. Rank 0 is killed
once between the load and the save. The new writer skips the tasks of the load, so `add_output` takes the store for
unused and does not keep it, although the named checkpoint needs it. The run is then resumed from that checkpoint.
"""

import json
import struct
from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, require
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


def check_loaded_version(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_named_checkpoint(run_directory, "loaded")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command, prepare=write_initial_state)
    fault = None if scenario.is_control else kill_rank_zero
    first = run_program(scenario, command, "--nodes 2", write_initial_state, fault, 60)
    require((first.status, first.output) == (0, expected.output), f"the first run failed: {first.error}")
    branch = run_program(scenario, command, "--nodes 2 --resume-from set-up", previous=first)
    expected.output = expected.output.partition("\n")[2]  # The first line precedes the checkpoint.
    return compare_results(expected, branch)


run_scenario(check_loaded_version)
