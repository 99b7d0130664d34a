"""Bug: A recovery printed lines twice, because an integer timing of a repeat equaled that of a later printed line.

Trigger: the lines have a model time with a fraction, and an elapsed time without a unit. The first has a unit that
depends on its value. The restart is slower. In the control, that unit is fixed.
"""

import os

from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    marker = scenario.directory / "slow"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    scenario.copy_source("small_model.py")
    command = [PYTHON, scenario.copy_source("model.py"), marker, "fixed" if scenario.is_control else "scaled"]
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], command)
    run.wait_for_line("day=5.00")
    marker.touch()
    scenario.signal_program(run.run_directory, 0)
    status, days = run.wait_for_exit(), [line.split()[0] for line in run.read_lines()[1:]]
    is_exact = (status, days) == (0, [f"day={step / 4:.2f}" for step in range(30)])
    return is_exact, "status 0, 30 lines", f"status {status}, {len(days)} lines"


run_scenario(check_lines)
