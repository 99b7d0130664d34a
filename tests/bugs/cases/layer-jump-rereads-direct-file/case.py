"""Bug: With loop state, a recovery reads a forcing file in `~/.cache` again from its first record (status 0).

Trigger: The forcing file is in `~/.cache`, where download tools put it; by reading, any path that is left alone will
do. It is opened before the loop, which reads one record every 25 steps. A program is killed after a checkpoint.

Control: The file is in `~/data`.
"""

import os

from harness.processes import require, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "level 250\n"


def check_recovery(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    os.environ["HOME"] = str(scenario.create_directory("home"))
    forcing_path = scenario.create_directory("home/data" if scenario.is_control else "home/.cache") / "wind.txt"
    forcing_path.write_text("1\n2\n3\n4\n")
    command = [PYTHON, scenario.copy_source("model.py"), forcing_path]
    process = scenario.start_run("--nodes 2 --workers 1 --checkpoint-interval 1000", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    wait_until((directory / "out/45").exists, "the output of step 45")
    scenario.signal_program(directory / "run", 1)
    actual = process.wait_for_exit(60)
    require(scenario.query_status(directory / "run")["epoch"] > 1, "the run did not recover")
    return actual.result == (0, EXPECTED_OUTPUT), f"status 0, {EXPECTED_OUTPUT!r}", actual.output or actual.error


run_scenario(check_recovery)
