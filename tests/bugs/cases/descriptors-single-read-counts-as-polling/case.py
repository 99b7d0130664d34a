"""Bug: One attempt to read an absent file counts as polling, so a recovery uses a file that has appeared since.

Trigger: The program tries `np.loadtxt` or `Path.resolve().read_text()` once on the absent friction.txt. The user adds
that file, and the agent of node 2 is killed. The output mixes both values, with status 0.

Control: The program uses `Path.read_text()`.
"""

import os
import signal

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, find_agent, run_scenario
from harness.verdict import Verdict


def check_recoveries(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    marker = scenario.create_directory("direct") / "continue"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    marker.touch()
    expected_lines, _ = scenario.run_reference([*command, "read_text"])
    failures = []
    for reader in ["read_text"] if scenario.is_control else ["loadtxt", "resolve"]:
        marker.unlink()
        run = LocalRun(scenario)
        run.start_launcher(["--nodes", 3, "--checkpoint-interval", 0], [*command, reader])
        run.wait_for_line("step 5 ")
        (run.working_directory / "friction.txt").write_text("0.5\n")
        os.kill(wait_until(lambda: find_agent(run.launcher, 2), "the agent of node 2"), signal.SIGKILL)
        wait_until(lambda: run.query_status()["epoch"] > 1 or run.launcher.poll() is not None, "the recovery")
        marker.touch()
        status = run.wait_for_exit()
        is_refused = status == 1 and "the input file friction.txt has changed" in run.launcher.error
        if (status, run.read_lines()) != (0, expected_lines) and not is_refused:
            failures.append(f"{reader}: {format_outcome(run, status, run.read_lines()[4:6])}")
    return not failures, f"{expected_lines[4:6]}, or an error that names the input", failures


run_scenario(check_recoveries)
