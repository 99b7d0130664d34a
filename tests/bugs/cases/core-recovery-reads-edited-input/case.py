"""Bug: A recovery reads a changed input that no checkpoint has yet. The output mixes both versions, with status 0.

Trigger: An input of the script, the program or a task is edited or removed after its first read, and before the next
checkpoint. The agent of node 2 is then killed.

Control: The input is replaced by an equal copy.
"""

import os
import signal

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, find_agent, run_scenario
from harness.verdict import Verdict

INPUTS = {"title.txt": "tide\n", "friction.txt": "0.25\n", "forcing.txt": "1\n"}
# The input, its new content or None to remove it, and the number of checkpoints before the first read.
CHANGES = [
    ("friction.txt", "0.5\n", 0),
    ("title.txt", "ebb\n", 0),
    ("forcing.txt", "2\n", 1),
    ("friction.txt", None, 1),
]


def check_recoveries(scenario: Scenario) -> Verdict:
    command = ["bash", "-c", 'cat title.txt; "$@"; cat title.txt', "bash", scenario.build_program("model.cpp")]
    marker = scenario.create_directory("direct") / "continue"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    marker.touch()
    expected_lines, _ = scenario.run_reference([*command, 0], INPUTS)
    failures = []
    for name, content, checkpoint_count in CHANGES:
        marker.unlink()
        run = LocalRun(scenario, INPUTS)
        run.start_launcher(["--nodes", 3, "--checkpoint-interval", 0], [*command, checkpoint_count])
        run.wait_for_line("step 5 ")
        path = run.working_directory / name
        path.unlink()
        if text := INPUTS[name] if scenario.is_control else content:
            path.write_text(text)
        os.kill(wait_until(lambda: find_agent(run.launcher, 2), "the agent of node 2"), signal.SIGKILL)
        wait_until(lambda: run.query_status()["epoch"] > 1 or run.launcher.poll() is not None, "the recovery")
        marker.touch()
        status = run.wait_for_exit()
        is_refused = status == 1 and f"the input file {name} has changed" in run.launcher.error
        if (status, run.read_lines()) != (0, expected_lines) and (scenario.is_control or not is_refused):
            failures.append(f"{name}: {format_outcome(run, status, run.read_lines()[-2:])}")
    return not failures, f"the lines up to {expected_lines[-2:]}, or an error that names the input", failures


run_scenario(check_recoveries)
