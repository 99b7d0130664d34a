"""Bug: A recovery refuses an equal copy of an input above 8 MiB that only a task on another rank than 0 has read.

Nothing hashes such a file before the next checkpoint, but the recovery compares it with the log of read inputs.

Trigger: The file is replaced by an equal copy, or touched. The agent of node 2 is then killed.

Control: The file keeps its modification time.
"""

import os
import signal
import subprocess
import time

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, find_agent, run_scenario
from harness.verdict import Verdict

INPUTS = {"rivers/a": "1\n", "tide/amplitude.txt": "100\n", "depth.txt": "50000\n" + "x" * (9 << 20)}
CHANGES = ["cp depth.txt copy; mv copy depth.txt", "touch depth.txt"]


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
        time.sleep(2)  # Any background hash completes.
        if not scenario.is_control:
            subprocess.run(["sh", "-ec", change], cwd=run.working_directory, check=True)
        os.kill(wait_until(lambda: find_agent(run.launcher, 2), "the agent of node 2"), signal.SIGKILL)
        wait_until(lambda: run.query_status()["epoch"] > 1 or run.launcher.poll() is not None, "the recovery")
        marker.touch()
        status = run.wait_for_exit()
        if (status, run.read_lines()) != (0, expected_lines):
            failures.append(f"{change}: {format_outcome(run, status, run.read_lines()[-1:])}")
    return not failures, f"status 0 and the lines up to {expected_lines[-1:]}", failures


run_scenario(check_recoveries)
