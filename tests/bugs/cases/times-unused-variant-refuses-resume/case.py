"""Bug: `--resume` refuses an unchanged program, and says that a default of a task has changed.

Trigger: a factory defines variants of a task. One exists from the start and is launched only after the loop. Another
is defined and launched in an iteration that loop state skips. `check_skipped_values` takes the first for a changed
form of the second. Control: the first variant is defined after the loop.
"""

import signal

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --checkpoint-interval 0.3"


def check_resume(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("variants.py"), "late" if scenario.is_control else "early"]

    def stop_run(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_checkpoint(run_directory, 80)
        launcher.send_signal(signal.SIGTERM)

    expected = run_reference_program(scenario, command, "--sequential")
    stopped = run_program(scenario, command, OPTIONS, None, stop_run, 60)
    require(stopped.status == 143, f"the first run ended with status {stopped.status}: {stopped.error[-300:]}")
    return compare_results(expected, run_program(scenario, command, OPTIONS + " --resume", None, None, 60, stopped))


run_scenario(check_resume)
