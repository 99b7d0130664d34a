"""Bug: Tasks that read a constant file of `main` through a kept descriptor take over 10 times as long as before.

Trigger: `main` writes table.bin once. 80,000 tasks each read 8 bytes through the descriptor that the first has opened.
The baseline is the same run with REPRISE_DIRECT_PATHS naming the file.

Control: Both runs have that setting.
"""

import os
import time

from harness.comparison import run_program
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def measure_run(scenario: Scenario, command: list[object], direct_paths: str) -> float:
    os.environ["REPRISE_DIRECT_PATHS"] = direct_paths
    start_time = time.monotonic()
    result = run_program(scenario, command, "--nodes 1", timeout_seconds=120)
    require(result.status == 0, f"the run ended with status {result.status}")
    return time.monotonic() - start_time


def check_scenario(scenario: Scenario) -> Verdict:
    command: list[object] = [scenario.build_program("kept_table_model.cpp"), "constant", "10000", "1"]
    baseline_seconds = measure_run(scenario, command, "table.bin")
    seconds = measure_run(scenario, command, "table.bin" if scenario.is_control else "")
    return seconds < 2 * baseline_seconds + 1, f"about {baseline_seconds:.1f} s", f"{seconds:.1f} s"


run_scenario(check_scenario)
