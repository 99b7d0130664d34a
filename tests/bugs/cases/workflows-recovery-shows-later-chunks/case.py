"""Bug: After a recovery, a store that `main` has created has the chunks of a later `save_fields`. The status is 0.

Trigger: `main` creates `state.zarr` with zarr, which omits the chunks of zeros. After a checkpoint, it reads that store
and then replaces it with `save_fields`. Rank 0 is killed before the next checkpoint. The recovery reinstalls the
program's members, but leaves the others of the failed epoch, which the view takes for originals.
"""

from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_created_store(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("replaced_store.py")]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        wait_until(Path(run_directory.removesuffix(".run"), "state.zarr/.zmetadata").exists, "the saved store")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command)
    fault = None if scenario.is_control else kill_rank_zero
    return compare_results(expected, run_program(scenario, command, "--nodes 2 --checkpoint-interval 60", None, fault))


run_scenario(check_created_store)
