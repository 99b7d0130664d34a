"""Bug: A repeated output gets the mode of a file that `main` creates at its path only later. The status is 0.

Trigger: `main` renames an output and creates a file with mode 600 at its path. Rank 0 is killed before a checkpoint.

Control: no process is killed.
"""

from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_output_mode(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        wait_until(Path(run_directory.removesuffix(".run"), "replaced").exists, "the file with mode 600")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command, "--sequential")
    fault = None if scenario.is_control else kill_rank_zero
    return compare_results(expected, run_program(scenario, command, "--nodes 2 --checkpoint-interval 60", None, fault))


run_scenario(check_output_mode)
