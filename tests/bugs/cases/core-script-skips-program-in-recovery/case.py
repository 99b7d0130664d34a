"""Bug: An unfinished run reports success if its script ends without starting the program in a recovery.

Trigger: The script tests a direct path before it starts the program. That path appears, and rank 0 is killed.

Control: The path does not appear.
"""

import os

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_status(scenario: Scenario) -> Verdict:
    marker = scenario.create_directory("direct") / "skip"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker.parent)
    script = f"test -e {marker} || {scenario.build_program('step_printing_model.cpp')} 250"
    options = ["--nodes", 2, "--workers", 1, "--standby", "off", "--checkpoint-interval", 0.5, "--run-directory", "run"]
    run = scenario.start_reprise("run", *options, "--", "bash", "-c", script)
    scenario.wait_for_checkpoint("run")
    if not scenario.is_control:
        marker.touch()
    scenario.signal_program("run", 0)
    status = run.wait_for_exit(60).status
    line_count = len(run.output.splitlines())
    return (
        (status == 0 and line_count == 250) or (status == 1 and "without creating the Runtime" in run.error),
        "status 0 with 250 lines, or status 1 with the cause",
        f"{line_count} lines and {run.describe_result()}",
    )


run_scenario(check_status)
