"""Bug: Concurrent launches that read through one kept descriptor make a request to the file server for each read.

Trigger: Before each of 20 launches, `main` rewrites table.bin. Each task calls `pread` 4,000 times, on four workers.
The baseline is the same run on one worker.

Control: Both runs have one worker.
"""

from harness.costs import FILE_SERVER_CALLS, count_system_calls
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_ADDED_REQUEST_COUNT = 10_000  # For 640,000 reads.


def check_scenario(scenario: Scenario) -> Verdict:
    command: list[object] = [scenario.build_program("kept_table_model.cpp"), "rewrite", "20", "4000"]
    scenario.enter_directory("baseline")
    baseline_count, expected = count_system_calls(scenario, FILE_SERVER_CALLS, "--nodes 1 --workers 1", command)
    scenario.enter_directory("work")
    options = f"--nodes 1 --workers {1 if scenario.is_control else 4}"
    count, actual = count_system_calls(scenario, FILE_SERVER_CALLS, options, command)
    return (
        actual == expected and count < baseline_count + MAX_ADDED_REQUEST_COUNT,
        f"the baseline's result with about {baseline_count} requests",
        f"{actual} with {count}",
    )


run_scenario(check_scenario)
