"""Bug: A recovery gives the year 2005 to all files that `main` has written before one which it later backdates.

Trigger: `main` writes case.cfg and history.txt. After the checkpoint, it gives history.txt the model's date, and rank 0
is then killed once. `restore_copy_times` takes that time for the one of the write, and makes each earlier file older
still. A clean-up of the files that are older than 30 days then removes case.cfg.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --checkpoint-interval 1000"


def check_times(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("dated_history.py")]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        wait_until(lambda: read_text(run_directory.removesuffix(".run") + "/progress.txt"), "the dated history")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command, "--sequential")
    actual = run_program(scenario, command, OPTIONS, None, None if scenario.is_control else kill_rank_zero, 60)
    return compare_results(expected, actual)


run_scenario(check_times)
