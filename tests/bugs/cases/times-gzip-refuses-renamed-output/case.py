"""Bug: After a recovery, gzip refuses an output with "has 1 other link", although it accepted it the first time.

Trigger: `main` renames an output before the checkpoint, and compresses it afterwards. Rank 0 is then killed
once. The recovery puts the output back as a hard link of the journal's file. Control: no kill.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --checkpoint-interval 1000"


def check_compression(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("renamed_output.py")]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        wait_until(lambda: read_text(run_directory.removesuffix(".run") + "/progress.txt"), "the compression")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command, "--sequential")
    actual = run_program(scenario, command, OPTIONS, None, None if scenario.is_control else kill_rank_zero, 60)
    return compare_results(expected, actual)


run_scenario(check_compression)
