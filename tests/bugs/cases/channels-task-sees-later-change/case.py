"""Bug: A task reads a later change through a process, a thread pool or a descriptor of `main`. The status is 0.

Trigger: `main` rewrites wind.txt after the launch. model.py lists the channels.

Control: `main` waits for the task first.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

CHANNELS = (
    "socket", "semaphore", "signal", "pool-with-thread", "pool-while-computing", "inherited-descriptor", "wide-stream"
)


def check_channels(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    processes = {
        channel: scenario.start_run("--nodes 1 --workers 2", [*command, channel], scenario.create_directory(channel))
        for channel in CHANNELS
    }
    failures = {
        channel: process.describe_result()
        for channel, process in processes.items()
        if process.wait_for_exit().result != (0, "wind 4\n")
    }
    return not failures, "wind 4 for each channel", failures


run_scenario(check_channels)
