"""Bug: A resume replaced the user's new version of a task's file by the old one.

Trigger: over 10 s after the run was killed, the user renames an earlier prepared file to that path, which keeps its
modification time. The control writes the same content instead.
"""

import os
import time

from harness.processes import kill_all
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_file(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    command = [PYTHON, scenario.copy_source("model.py")]
    run = LocalRun(scenario, {"rate.txt": "1\n", "corrected.txt": "100\n"})
    gates = scenario.create_directory(run.directory / "gates")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gates)
    options = ["--nodes", 2, "--checkpoint-interval", 0]
    run.start_launcher(options, command)
    run.wait_for_line("step 5")
    kill_all([run.launcher])
    time.sleep(11)
    if scenario.is_control:
        (run.working_directory / "rate.txt").write_text("100\n")
    else:
        (run.working_directory / "corrected.txt").rename(run.working_directory / "rate.txt")
    (gates / "gate").touch()
    status = run.run_to_end([*options, "--resume"], command)
    content = run.read_files()["rate.txt"]
    return int(content) >= 100, "a rate.txt that derives from the user's", format_outcome(run, status, content)


run_scenario(check_file)
