"""Bug: A repeated task does not find the directory that it has created, but its mkdir fails with EEXIST.

Trigger: A task runs `if not os.path.exists(d): os.makedirs(d)`, with or without an earlier `shutil.rmtree(d)`, and
writes a file there. The agent of node 2 is killed before the next checkpoint.

Control: The task passes `exist_ok=True`.
"""

import os
import re
import signal

from harness.processes import wait_until
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, find_agent, run_scenario
from harness.verdict import Verdict, select_outcome

OPTIONS = ["--nodes", 3, "--checkpoint-interval", 0]
EXPECTED_LINES = [f"step {step} {7.0 * step}" for step in range(1, 11)]


def check_recoveries(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    marker = scenario.create_directory("direct") / "continue"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    failures = []
    for idiom in ["exist_ok"] if scenario.is_control else ["exists", "rmtree"]:
        marker.unlink(missing_ok=True)
        run = LocalRun(scenario)
        run.start_launcher(OPTIONS, [*command, idiom])
        run.wait_for_line("step 5 ")
        os.kill(wait_until(lambda: find_agent(run.launcher, 2), "the agent of node 2"), signal.SIGKILL)
        wait_until(lambda: run.query_status()["epoch"] > 1 or run.launcher.poll() is not None, "the recovery")
        marker.touch()
        status = run.wait_for_exit()
        if (status, run.read_lines()) != (0, EXPECTED_LINES):
            errors = re.findall(r"\w+Error: \[.*", run.launcher.error)
            resume_status = run.run_to_end([*OPTIONS, "--resume"], [*command, idiom])
            failures.append(f"{idiom}: status {status} {errors[:1]}, and {resume_status} at --resume")
    return select_outcome(not failures, True), "status 0 and 10 lines", failures


run_scenario(check_recoveries)
