"""Bug: A task's failed rename or rmdir of a directory exempts all inputs below it from the check of a recovery.

Trigger: A task runs `mv FILE data` or `os.removedirs("data/scratch")`. data/friction.txt is edited after its first
read, and the agent of node 2 is killed. The output mixes both versions, with status 0.

Control: The task runs `cp FILE data`.
"""

import os
import signal

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, find_agent, run_scenario
from harness.verdict import Verdict

INPUTS = {"data/friction.txt": "0.25\n"}


def check_recoveries(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    marker = scenario.create_directory("direct") / "continue"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    marker.touch()
    expected_lines, _ = scenario.run_reference([*command, "cp"], INPUTS)
    failures = []
    for operation in ["cp"] if scenario.is_control else ["mv", "removedirs"]:
        marker.unlink()
        run = LocalRun(scenario, INPUTS)
        run.start_launcher(["--nodes", 3, "--checkpoint-interval", 0], [*command, operation])
        run.wait_for_line("step 5 ")
        (run.working_directory / "data/friction.txt").write_text("0.5\n")
        os.kill(wait_until(lambda: find_agent(run.launcher, 2), "the agent of node 2"), signal.SIGKILL)
        wait_until(lambda: run.query_status()["epoch"] > 1 or run.launcher.poll() is not None, "the recovery")
        marker.touch()
        status = run.wait_for_exit()
        is_refused = status == 1 and "the input file data/friction.txt has changed" in run.launcher.error
        if (status, run.read_lines()) != (0, expected_lines) and not is_refused:
            failures.append(f"{operation}: {format_outcome(run, status, run.read_lines()[4:6])}")
    return not failures, f"{expected_lines[4:6]}, or an error that names the input", failures


run_scenario(check_recoveries)
