"""Bug: Promises: T7 (issuing blocks at 8,192 operations in flight); a regression from the release 3920f81.

Trigger: plain use, one node with 8 workers. Each step has 65 short tasks and one independent task of 1.5 s. The
control runs tasks of 100 ms that are all adjacent in the stream.
"""

import time

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_SECONDS = 14  # 16 tasks of 1.5 s take 3 s on 8 workers, and 24 s one after another. The control takes 5 s.


def check_duration(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "steps" if scenario.is_control else "diagnostic"]
    start_time = time.monotonic()
    process = scenario.complete_run("--nodes 1 --workers 8", command, scenario.directory, 60)
    seconds = time.monotonic() - start_time
    require(process.status == 0, process.describe_result())
    return seconds < MAX_SECONDS, f"an end within {MAX_SECONDS} s", f"an end after {seconds:.1f} s"


run_scenario(check_duration)
