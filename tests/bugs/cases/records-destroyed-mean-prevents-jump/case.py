"""Bug: `destroy` of a mean leaves its hidden duration field, so a loop that creates its means leaks fields and never
jumps.

Promises: T3, R14.
Trigger: Each iteration of a loop with loop state creates and destroys a mean. An extension from iteration 200 then
fast-forwards through all of them. The control has a plain field instead.
Cause: `create_dynamic_mean` creates a second field, which only a name links to the mean and no call destroys.
"""

import re

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MAX_ITERATION_COUNT = 20


def check_jump(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    command = [PYTHON, scenario.copy_source("model.py"), "field" if scenario.is_control else "mean"]
    for options, day_count in [([], 200), (["--resume"], 205)]:
        status = run.run_to_end(["--nodes", 2, *options], [*command, day_count])
        require(status == 0, f"the run of {day_count} days gave {format_outcome(run, status, '')}")
    count = int(re.findall(r"iteration_count (\d+)", run.launcher.error)[-1])
    return count <= MAX_ITERATION_COUNT, f"at most {MAX_ITERATION_COUNT} iterations in the extension", count


run_scenario(check_jump)
