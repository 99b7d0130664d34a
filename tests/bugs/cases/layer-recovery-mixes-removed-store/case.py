"""Bug: After a recovery, a store of `main` has the chunks of the save that follows its removal. The status is 0.

Trigger: after a checkpoint, `main` reads its store, removes it and saves another one there. Rank 0 is then killed.
"""

from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_created_store(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("replaced_store.py"), "remove"]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        wait_until(Path(run_directory.removesuffix(".run"), "state.zarr/.zmetadata").exists, "the saved store")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command)
    fault = None if scenario.is_control else kill_rank_zero
    return compare_results(expected, run_program(scenario, command, "--nodes 2 --checkpoint-interval 60", None, fault))


run_scenario(check_created_store)
