"""Bug: reports-stop-looks-like-success.

Trigger: a wrapper script with `set -e` runs the model, copies its series to an archive and touches `FINISHED`; the
run gets SIGTERM, as at a Slurm time limit. The control gets no signal.
"""

import signal

from harness.comparison import run_program
from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def stop_after_checkpoint(scenario):
    def send_sigterm(process, run_directory):
        scenario.wait_for_checkpoint(run_directory, 30)
        process.send_signal(signal.SIGTERM)

    return send_sigterm


def check_scenario(scenario: Scenario) -> Verdict:
    command = ["bash", scenario.find_source("job.sh"), PYTHON, scenario.find_source("printing_steps.py")]
    result = run_program(
        scenario,
        command,
        "--nodes 3 --checkpoint-interval 0.2",
        timeout_seconds=60,
        during=None if scenario.is_control else stop_after_checkpoint(scenario),
    )
    if result.status != (0 if scenario.is_control else 143):
        raise ScenarioError(f"the run ended with status {result.status}")
    is_marked = "FINISHED" in result.files or "archive.txt" in result.files
    row_count = result.files.get("archive.txt", b"").count(b"\n")
    actual = f"a finished case with an archive of {row_count} rows" if is_marked else "no archive and no marker"
    return not is_marked or row_count == 400, "no archive and no marker, or an archive of 400 rows", actual


run_scenario(check_scenario)
