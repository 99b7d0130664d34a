"""Runs of a given duration, and the minimum effective task granularity (METG)."""

import math

from harness import Harness, Summary, System

WARMUP_STEP_COUNT = 20
SEARCH_SECONDS = 0.1
MAX_TASK_US = 2000


def run_for(harness: Harness, system: System, workload: str, core_count: int, seconds: float,
            steps_per_second: float = 0) -> Summary:
    """Repeats `workload` with more steps until those after the warm-up take `seconds`. Starts from the estimate
    `steps_per_second`."""
    while True:
        step_count = max(10, math.ceil(1.2 * seconds * steps_per_second))
        steps = f"--warmup-steps {WARMUP_STEP_COUNT} --steps {WARMUP_STEP_COUNT + step_count}"
        summary = harness.run(system, f"{workload} {steps}", core_count)
        steps_per_second = summary["steps_per_second"]
        if step_count >= seconds * steps_per_second:
            return summary


def find_metg_us(harness: Harness, system: System, workload: str, core_count: int, seconds: float) -> float:
    """Returns the elapsed core time for each task, overhead included, at 50% efficiency, as Task Bench defines METG.

    Short runs double the task duration until they bracket 50%. A run of `seconds` then corrects their interpolation.
    """
    tasks_per_core = math.inf

    def measure_excess_us(task_us: float, expected_period_us: float, run_seconds: float) -> float:
        """Returns the core time for each task, minus what it would be at 50% efficiency."""
        nonlocal tasks_per_core
        summary = run_for(harness, system, f"{workload} --task-us {task_us:.3f}:{task_us:.3f}", core_count,
                          run_seconds, 1e6 / (expected_period_us * tasks_per_core))
        tasks_per_core = summary["tasks_per_step"] / core_count
        return float(1e6 / (summary["steps_per_second"] * tasks_per_core) - 2 * task_us)

    task_us, excess_us = 0.0, measure_excess_us(0, 1, SEARCH_SECONDS)
    while excess_us > 0:
        if task_us > MAX_TASK_US:
            return math.inf
        previous_us, previous_excess_us = task_us, excess_us
        task_us = max(2 * task_us, excess_us, 0.1)
        excess_us = measure_excess_us(task_us, 1.5 * task_us, SEARCH_SECONDS)
    # A microsecond more of work adds between 0 and 1 us to the core time, depending on the waits that it fills.
    slope = min(-1, max(-2, (excess_us - previous_excess_us) / (task_us - previous_us)))
    task_us -= excess_us * (task_us - previous_us) / (excess_us - previous_excess_us)
    if seconds > SEARCH_SECONDS:
        task_us -= measure_excess_us(task_us, 2 * task_us, seconds) / slope
    return 2 * task_us
