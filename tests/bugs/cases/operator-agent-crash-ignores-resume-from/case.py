"""Bug: An agent that dies at the start makes the run ignore --resume-from, with status 0.

Trigger: `reprise run --resume-from step-100` on a finished run; one agent gets SIGKILL before the first epoch has
formed, and the launcher restarts it.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from harness.processes import list_children, require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def kill_first_agent(launcher):
    deadline = time.monotonic() + 5
    while not (children := list_children(launcher.pid))[1:]:
        require(time.monotonic() < deadline, "the launcher started no agents within 5 s")
    os.kill(children[0], signal.SIGKILL)


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=300", "name=100", "file=50"]
    options = ["run", "--nodes", 3, "--run-directory", "run"]
    first = scenario.run_reprise(*options, "--", *program)
    require(first.status == 0, f"the first run failed: {first.describe_result()}")
    # The operator regenerates the outputs after step 100.
    shutil.rmtree("out")
    launcher = scenario.start_reprise(*options, "--resume-from", "step-100", "--", *program)
    if not scenario.is_control:
        kill_first_agent(launcher)
    launcher.wait_for_exit(40)
    print(launcher.error)
    expected = ["latest.txt", "step-150.txt", "step-200.txt", "step-250.txt", "step-300.txt"]
    names = sorted(path.name for path in Path("out").glob("*.txt"))
    is_correct = launcher.status == 0 and names == expected and launcher.output == first.output
    return (
        is_correct,
        f"status 0, {first.output.split()} and the files {expected}",
        f"status {launcher.status}, {launcher.output.split()} and the files {names}",
    )


run_scenario(run_steps)
