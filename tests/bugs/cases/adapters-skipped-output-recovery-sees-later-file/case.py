"""Bug: At the path of a skipped output, a recovery sees the later file of the failed epoch. The status is 0.

Trigger: A skipped launch declares state.txt, which exists or is absent. `main` appends to it, or `main` or a task reads
it before a later task writes it. The program is killed before the next checkpoint.

Control: The program omits the skipped launch.
"""

import itertools
import os
import signal

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_recoveries(scenario: Scenario) -> Verdict:
    model = scenario.copy_source("model.py")
    failures = []
    for use, original in itertools.product(["append", "read", "read-in-task"], ["previous", ""]):
        run = LocalRun(scenario, {"state.txt": original} if original else None)
        markers = scenario.create_directory(run.directory / "markers")
        os.environ["REPRISE_DIRECT_PATHS"] = str(markers)
        command = [PYTHON, model, use, "control" if scenario.is_control else "trigger"]
        run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], command)
        wait_until((markers / "pid").exists, "the later write")
        os.kill(int((markers / "pid").read_text()), signal.SIGKILL)
        (markers / "killed").touch()
        status = run.wait_for_exit()
        if (status, run.read_lines()) != (0, [str(len(original) + (use == "append"))]):
            failures.append(f"{use} of {original!r}: {format_outcome(run, status, run.read_lines())}")
    return not failures, "the length at the skipped launch", failures


run_scenario(check_recoveries)
