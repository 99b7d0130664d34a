"""Bug: A run whose `main` has renamed a directory with a read-only subdirectory can neither recover nor resume.

The installation creates a temporary link in that subdirectory, and ends the run with "Permission denied".
Trigger: the subdirectory has mode 0555, and its owner, who is not root, extends the run. In the control it has 0755.
"""

import os

from harness.processes import require
from harness.scenario import FIRST_USER_ID, PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    scenario.share_installation()
    os.environ["PYTHONPATH"] = str(next(scenario.prefix.glob("lib/python3*/*-packages")))
    directory = scenario.create_directory("case", FIRST_USER_ID)
    mode = "755" if scenario.is_control else "555"
    script = f"mkdir -p results/final && echo 1 > results/final/mean.txt && chmod {mode} results/final"
    setup = scenario.start_process(["sh", "-c", script], directory, user_id=FIRST_USER_ID).wait_for_exit()
    require(setup.status == 0, f"the set-up failed: {setup.describe_result()}")
    scenario.copy_source("small_model.py")
    command = [PYTHON, scenario.copy_source("model.py")]
    arguments = ["run", "--quiet", "--run-directory", "run", "--nodes", 2, "--workers", 1]
    first = scenario.run_reprise(*arguments, "--", *command, 5, cwd=directory, user_id=FIRST_USER_ID)
    require(first.status == 0, f"the first run failed: {first.describe_result()}")
    resumed = scenario.run_reprise(*arguments, "--resume", "--", *command, 10, cwd=directory, user_id=FIRST_USER_ID)
    return resumed.status == 0, "status 0", resumed.describe_result()


run_scenario(check_resume)
