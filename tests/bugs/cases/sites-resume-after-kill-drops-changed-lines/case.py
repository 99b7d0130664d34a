"""Bug: After a kill of the launcher, a resume with another argument omits the lines whose values differ (status 0).

Trigger: the whole run is killed after it has printed lines beyond its last checkpoint. The user changes a parameter
that acts only after that checkpoint, and resumes. The control interrupts the run with SIGINT.
"""

from harness.processes import kill_all, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("model.py")]
    first_run = scenario.start_run("--checkpoint-interval 600", [*program, 1, 600], scenario.directory)
    wait_until(lambda: "step 5" in first_run.output, "step 5")
    if scenario.is_control:
        first_run.stop()
    else:
        kill_all([first_run])
    run = scenario.complete_run("--resume", [*program, 10, 0], scenario.directory)
    expected_lines = [*(f"step {step} {10.0 * step}" for step in range(1, 6)), "finished"]
    lines = run.output.splitlines()
    return (run.status, lines) == (0, expected_lines), expected_lines, f"status {run.status}, {lines}"


run_scenario(run_steps)
