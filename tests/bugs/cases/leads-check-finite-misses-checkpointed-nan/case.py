"""Bug: `--resume --check-finite`, the manual's recipe for a blow-up, reports nothing if a checkpoint follows the first
NaN. It neither names a task nor says that the restored field has NaN already.

Promise: R16.
Trigger: The run without --check-finite saves a checkpoint between the first NaN and the program's own test, as periodic
checkpoints do. In the control, the checkpoint precedes the NaN.
Cause: The check (src/diagnostics/finite_check.cpp) counts only a change from finite to non-finite, and no restored
field is examined.
"""

from harness.processes import require
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_report(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    options = ["--nodes", 2, "--checkpoint-interval", 0]
    command = [PYTHON, scenario.copy_source("model.py"), 10 if scenario.is_control else 30]
    require(run.run_to_end(options, command) == 4, f"the first run did not find the NaN: {run.read_error()}")
    status = run.run_to_end([*options, "--resume", "--check-finite"], command)
    return "elevation" in run.launcher.error, "a message that names the field", f"status {status}: {run.read_error()}"


run_scenario(check_report)
