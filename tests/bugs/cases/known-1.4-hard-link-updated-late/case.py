"""Bug: Known bug 1.4: another hard link gets the content only when the run succeeds.

Trigger: `main` appends to a log that has a second hard link. The run is stopped by SIGTERM after a checkpoint. The
control runs to its end.
"""

import os
import signal

from harness.processes import ScenarioError, wait_until
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario, {"model.log": "job 1\n"})
    other_link = run.directory / "other-link.log"
    os.link(run.working_directory / "model.log", other_link)
    run.start_launcher(["--nodes", "2", "--checkpoint-interval", "1"], [scenario.build_program("linked_log.cpp")])
    wait_until(lambda: run.get_checkpoint_position() > 0, "the first checkpoint")
    if not scenario.is_control:
        run.launcher.send_signal(signal.SIGTERM)
    status = run.wait_for_exit()
    if status != (0 if scenario.is_control else 143):
        raise ScenarioError(f"the run exited with status {status}: {run.read_error()}")
    content = other_link.read_bytes()
    return content == b"job 1\njob 2\n", "both rows through the other hard link", f"status {status}, {content}"


run_scenario(check_scenario)
