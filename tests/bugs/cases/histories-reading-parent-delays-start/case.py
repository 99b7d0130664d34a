"""Bug: If the program's parent reads its standard output, each start and checkpoint waits for the filters' timeout.

Trigger: `result=$(./model)`, with three steps.

Control: `./model | cat`.
"""

from harness.costs import count_system_calls
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_ADDED_SLEEP_COUNT = 100  # A wait for the filters sleeps for 2 ms after each scan, up to 1,000 times.


def count_sleeps(scenario: Scenario, script: str) -> int:
    return count_system_calls(scenario, "clock_nanosleep", "--nodes 1 --workers 1", ["bash", "-c", script])[0]


def check_scan_count(scenario: Scenario) -> Verdict:
    model = f"{scenario.build_program('row_writer.cpp')} 3"
    scenario.enter_directory("work")
    pipeline = f"{model} | cat"
    script = pipeline if scenario.is_control else f'result=$({model}); echo "$result"'
    samples = [(count_sleeps(scenario, pipeline), count_sleeps(scenario, script)) for _ in range(4)]
    reference_count, count = map(min, zip(*samples))
    return count < reference_count + MAX_ADDED_SLEEP_COUNT, f"about {reference_count} sleeps", count


run_scenario(check_scan_count)
