"""Bug: After a resume or a recovery, a directory that is named by the date lacks the outputs before the checkpoint.

Trigger: a job script runs the model in work-$(date +%H%M%S), and then renames that to results. The run is stopped and
resumed. The repeated script enters a new directory, and the skipped launches count as written although their files
are in the first one. The run ends with status 0 and no warning. It must stop instead.
"""

import signal

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, require
from harness.refusals import check_directory_refusal
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

# With several nodes, the same happens if their clocks give equal names.
OPTIONS = "--nodes 1 --checkpoint-interval 0.5"
SCRIPT = """
sleep 1
directory=work-$(date +%H%M%S)
mkdir "$directory"
(cd "$directory" && {model})
mv "$directory" results
find results -type f | wc -l
"""


def check_results(scenario: Scenario) -> Verdict:
    command = ["bash", "-c", SCRIPT.format(model=f"{PYTHON} {scenario.copy_source('snapshots.py')}")]

    def stop_run(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_checkpoint(run_directory, 40)
        launcher.send_signal(signal.SIGTERM)

    expected = run_reference_program(scenario, command)
    actual = run_program(scenario, command, OPTIONS, None, None if scenario.is_control else stop_run, 60)
    if not scenario.is_control:
        require(actual.status == 143, f"the stopped run ended with status {actual.status}")
        resumed = run_program(scenario, command, f"{OPTIONS} --resume", timeout_seconds=60, previous=actual)
        return check_directory_refusal(resumed, actual)
    return compare_results(expected, actual)


run_scenario(check_results)
