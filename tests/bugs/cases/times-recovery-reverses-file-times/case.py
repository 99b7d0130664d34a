"""Bug: A recovery reverses the order of the times of main's files, so that a later file is older than an earlier one.

Trigger: `main` creates marker files at each step, and rank 0 is killed once afterwards. The fast-forward creates
several within one tick of the file system's clock. `restore_copy_times` visits equal times by ascending path, and makes
each further file older than the previous one. `ls -t` and `max(paths, key=os.path.getmtime)` then name an old marker.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_time_order(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("markers.py")]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_named_checkpoint(run_directory, "spin-up")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command, "--sequential")
    actual = run_program(scenario, command, "--nodes 2", None, None if scenario.is_control else kill_rank_zero, 60)
    return compare_results(expected, actual)


run_scenario(check_time_order)
