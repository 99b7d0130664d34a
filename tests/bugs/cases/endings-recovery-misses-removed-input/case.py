"""Bug: A recovery does not notice a removed input that no checkpoint has yet. The output is mixed, with status 0.

Trigger: Before the next checkpoint, the user removes a file that the program has listed and read, or one that a task
has read, or renames the directory of an input. The agent of node 2 is then killed.

Control: The inputs stay.
"""

import os
import signal
import subprocess

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, find_agent, run_scenario
from harness.verdict import Verdict

INPUTS = {"rivers/a": "1\n", "rivers/b": "10\n", "tide/amplitude.txt": "100\n", "depth.txt": "50000\n"}
CHANGES = ["rm rivers/b", "rm depth.txt", "mv tide tide.old"]


def check_recoveries(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("inflow_model.cpp")]
    marker = scenario.create_directory("direct") / "continue"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    marker.touch()
    expected_lines, _ = scenario.run_reference(command, INPUTS)
    failures = []
    for change in CHANGES:
        marker.unlink()
        run = LocalRun(scenario, INPUTS)
        run.start_launcher(["--nodes", 3, "--checkpoint-interval", 0], command)
        run.wait_for_line("step 5 ")
        if not scenario.is_control:
            subprocess.run(["sh", "-ec", change], cwd=run.working_directory, check=True)
        os.kill(wait_until(lambda: find_agent(run.launcher, 2), "the agent of node 2"), signal.SIGKILL)
        wait_until(lambda: run.query_status()["epoch"] > 1 or run.launcher.poll() is not None, "the recovery")
        marker.touch()
        status = run.wait_for_exit()
        is_refused = status == 1 and "Restore it" in run.launcher.error
        if (status, run.read_lines()) != (0, expected_lines) and (scenario.is_control or not is_refused):
            failures.append(f"{change}: {format_outcome(run, status, run.read_lines()[-1:])}")
    return not failures, f"the lines up to {expected_lines[-1:]}, or an error that names the input", failures


run_scenario(check_recoveries)
