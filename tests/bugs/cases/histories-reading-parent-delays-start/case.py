"""Bug: If the program's parent reads its standard output, each start and checkpoint waits for the filters' timeout.

Trigger: `result=$(./model)`, with three steps.

Control: `./model | cat`.
"""

import time

from harness.comparison import run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def measure_seconds(scenario: Scenario, script: str) -> float:
    start_time = time.monotonic()
    run_reference_program(scenario, ["bash", "-c", script], "--nodes 1")
    return time.monotonic() - start_time


def check_duration(scenario: Scenario) -> Verdict:
    model = f"{scenario.build_program('row_writer.cpp')} 3"
    pipeline = f"{model} | cat"
    script = pipeline if scenario.is_control else f'result=$({model}); echo "$result"'
    samples = [(measure_seconds(scenario, pipeline), measure_seconds(scenario, script)) for _ in range(4)]
    reference_seconds, seconds = map(min, zip(*samples))
    return seconds < reference_seconds + 1.5, f"about {reference_seconds:.1f} s", f"{seconds:.1f} s"


run_scenario(check_duration)
