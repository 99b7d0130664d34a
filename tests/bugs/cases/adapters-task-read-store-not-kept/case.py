"""Bug: a recovery stops, because the run has replaced an input store of its tasks without keeping it.

Trigger: a task reads `state.zarr` between two `save_fields` calls for that path, and the program is killed before the
next checkpoint. In the control, the task reads it before the first call.
"""

import os
import signal

from harness.processes import require, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_recovery(scenario: Scenario) -> Verdict:
    markers = scenario.create_directory("markers")
    directory = scenario.create_directory("work")
    command = [PYTHON, scenario.copy_source("model.py"), markers]
    require(scenario.start_process([*command, "create"], directory).wait_for_exit(60).status == 0, "no initial store")
    os.environ["REPRISE_DIRECT_PATHS"] = str(markers)
    mode = "control" if scenario.is_control else "trigger"
    launcher = scenario.start_run("--nodes 1 --workers 2 --checkpoint-interval 1000", [*command, mode], directory)
    wait_until(lambda: (markers / "published").exists(), "the publication of both stores")
    scenario.signal_program(directory / "run", 0, signal.SIGKILL)
    (markers / "killed").touch()
    launcher.wait_for_exit(100)
    is_exact = launcher.status == 0 and launcher.output.strip() == "[7.]"
    return select_outcome(is_exact, launcher.status == 1), "status 0 and [7.]", launcher.describe_result()


run_scenario(check_recovery)
