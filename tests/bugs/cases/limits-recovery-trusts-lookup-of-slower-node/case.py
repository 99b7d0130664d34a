"""Bug: A recovery uses a file that was absent for rank 0, because a slower node has found it. The status is 0.

Trigger: The user creates override.txt between the look-ups of the two nodes, and rank 0 is killed before a checkpoint.

Control: No file is created.
"""

import os
from pathlib import Path

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_recovery(scenario: Scenario) -> Verdict:
    gate_directory = scenario.create_directory("gates")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_directory)
    command = [scenario.build_program("model.cpp"), gate_directory]
    options = "--nodes 2 --workers 1 --checkpoint-interval 0"
    run = scenario.start_run(options, command, scenario.enter_directory("work"))
    wait_until(lambda: "before" in run.output, "the first line")
    if not scenario.is_control:
        Path("override.txt").touch()
    (gate_directory / "start").touch()
    wait_until((gate_directory / "checked").exists, "the look-up of node 1")
    scenario.signal_program("run", 0)
    wait_until(lambda: scenario.query_status("run")["epoch"] > 1 or run.poll() is not None, "the recovery")
    (gate_directory / "end").touch()
    run.wait_for_exit()
    expected = (0, "before 0\nafter 0\n") if scenario.is_control else (1, "before 0\n")
    is_right = run.result == expected and (scenario.is_control or "override.txt has changed" in run.error)
    return is_right, expected, run.describe_result()


run_scenario(check_recovery)
