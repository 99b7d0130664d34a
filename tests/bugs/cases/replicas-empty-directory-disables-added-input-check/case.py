"""Bug: A task's `mv FILE DIRECTORY` into an empty directory exempts it from the check for added inputs.

Trigger: The program does not find data/friction.txt, and a task runs `mv FILE data`. That input is then added, and the
agent of node 2 is killed. The output mixes both values, with status 0.

Control: The task runs `cp FILE data`.
"""

import os
import signal

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, find_agent, run_scenario
from harness.verdict import Verdict

EXPECTED_LINES = ["step 5 3.05078125", "step 6 3.2880859375"]


def check_recoveries(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    marker = scenario.create_directory("direct") / "continue"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    failures = []
    for operation in ["cp"] if scenario.is_control else ["mv"]:
        run = LocalRun(scenario)
        (run.working_directory / "data").mkdir()
        run.start_launcher(["--nodes", 3, "--checkpoint-interval", 0], [*command, operation])
        run.wait_for_line("step 5 ")
        (run.working_directory / "data/friction.txt").write_text("0.5\n")
        os.kill(wait_until(lambda: find_agent(run.launcher, 2), "the agent of node 2"), signal.SIGKILL)
        wait_until(lambda: run.query_status()["epoch"] > 1 or run.launcher.poll() is not None, "the recovery")
        marker.touch()
        status = run.wait_for_exit()
        is_refused = status == 1 and "data/friction.txt" in run.launcher.error
        if (status, run.read_lines()[4:6]) != (0, EXPECTED_LINES) and not is_refused:
            failures.append(f"{operation}: {format_outcome(run, status, run.read_lines()[4:6])}")
    return not failures, f"{EXPECTED_LINES}, or an error that names the input", failures


run_scenario(check_recoveries)
