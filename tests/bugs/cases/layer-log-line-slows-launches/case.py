"""Bug: One buffered `fprintf` in each step makes a loop of short tasks about 100 times slower.

Trigger: Each of 300,000 steps launches two tasks and adds a line to a log with `fprintf`. No task reads a file.

Control: The program formats with `snprintf` and writes with `fputs`.
"""

from harness.costs import FILE_SERVER_CALLS, count_system_calls
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_REQUEST_COUNT = 30_000  # The bug makes a request in each step on each node.


def check_request_count(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    scenario.enter_directory("work")
    request_count, output = count_system_calls(scenario, FILE_SERVER_CALLS, "--nodes 2 --workers 1", command)
    is_right = output == "300000\n" and request_count < MAX_REQUEST_COUNT
    return is_right, f"the level 300000 and under {MAX_REQUEST_COUNT} requests", f"{output} and {request_count}"


run_scenario(check_request_count)
