"""Bug: A recovery drops lines if its repeated steps print fewer messages, and every line has a timing.

Trigger: the program adds a message to its first steps only in its first start. The control prints no messages.
"""

import os

from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    marker = scenario.directory / "is-slow"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    if not scenario.is_control:
        marker.touch()
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario)
    run.start_launcher(["--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py"), marker])
    run.wait_for_line("step 20 ")
    marker.unlink(missing_ok=True)
    scenario.signal_program(run.run_directory, 0)
    status = run.wait_for_exit()
    steps = [int(line.split()[1]) for line in run.read_lines() if line.startswith("step ")]
    return (status, steps) == (0, list(range(200))), "status 0 and 200 steps", f"status {status} and {len(steps)} steps"


run_scenario(check_lines)
