"""Bug: Tasks that read a constant file of `main` through a kept descriptor take over 10 times as long as before.

Trigger: `main` writes table.bin once. 80,000 tasks each read 8 bytes through the descriptor that the first has opened.
The baseline is the same run with REPRISE_DIRECT_PATHS naming the file.

Control: Both runs have that setting.
"""

import os

from harness.costs import FILE_SERVER_CALLS, count_system_calls
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_ADDED_REQUEST_COUNT = 1000  # The bug makes a request in each task.


def count_requests(scenario: Scenario, command: list[object], name: str, direct_paths: str) -> int:
    os.environ["REPRISE_DIRECT_PATHS"] = direct_paths
    scenario.enter_directory(name)
    return count_system_calls(scenario, FILE_SERVER_CALLS, "--nodes 1 --workers 1", command)[0]


def check_scenario(scenario: Scenario) -> Verdict:
    command: list[object] = [scenario.build_program("kept_table_model.cpp"), "constant", "10000", "1"]
    baseline_count = count_requests(scenario, command, "baseline", "table.bin")
    count = count_requests(scenario, command, "work", "table.bin" if scenario.is_control else "")
    return count < baseline_count + MAX_ADDED_REQUEST_COUNT, f"about {baseline_count} requests", count


run_scenario(check_scenario)
