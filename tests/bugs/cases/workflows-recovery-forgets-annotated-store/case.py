"""Bug: A recovery does not find an existing store that the first epoch has found, so the run cannot be continued.

Trigger: `main` writes `restart.zarr/status.txt` in the previous job's store, saves that store again, and renames it.
Rank 0 is killed after the next checkpoint. `add_output` takes the original store for unused, since no member was read
or looked up, and keeps no entry for its directory. The repeated `open` fails with ENOENT.
"""

from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict


def write_previous_store(directory: Path) -> None:
    write_tree(directory, {"restart.zarr/.zgroup": '{"zarr_format": 2}'})


def check_recovery(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_named_checkpoint(run_directory, "saved")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command, prepare=write_previous_store)
    fault = None if scenario.is_control else kill_rank_zero
    return compare_results(expected, run_program(scenario, command, "--nodes 2", write_previous_store, fault, 60))


run_scenario(check_recovery)
