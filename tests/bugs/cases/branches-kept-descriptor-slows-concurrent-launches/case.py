"""Bug: Concurrent launches that read through one kept descriptor make a request to the file server for each read.

Trigger: Before each of 20 launches, `main` rewrites table.bin. Each task calls `pread` 4,000 times, on four workers.
The baseline is the same run on one worker.

Control: Both runs have one worker.
"""

import time

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command: list[object] = [scenario.build_program("kept_table_model.cpp"), "rewrite", "20", "4000"]
    start_time = time.monotonic()
    expected = scenario.complete_run("--nodes 1 --workers 1", command, scenario.create_directory("baseline"))
    require(expected.status == 0, f"the baseline ended with status {expected.status}")
    baseline_seconds = time.monotonic() - start_time
    options = f"--nodes 1 --workers {1 if scenario.is_control else 4}"
    actual = scenario.complete_run(options, command, scenario.create_directory("work"))
    seconds = time.monotonic() - start_time - baseline_seconds
    return (
        actual.result == expected.result and seconds < 4 * baseline_seconds + 5,
        f"the baseline's result in about {baseline_seconds:.1f} s",
        f"{actual.describe_result()} in {seconds:.1f} s",
    )


run_scenario(check_scenario)
