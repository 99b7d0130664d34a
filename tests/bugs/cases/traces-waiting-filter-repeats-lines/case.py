"""Bug: Behind a filter that waits for a child process for each line, a resume prints earlier lines again.

Trigger: `./model | xargs -L 1 ./convert.sh`, where the script takes 20 ms. The run is stopped and resumed.

Control: The same stop and resume behind a `while read` loop that calls the same script.
"""

import signal

from harness.processes import require, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 150
OPTIONS = "--nodes 3 --workers 1 --checkpoint-interval 0.5"


def check_output(scenario: Scenario) -> Verdict:
    script = scenario.directory / "convert.sh"
    script.write_text('#!/bin/sh\nsleep 0.02\necho "$@"\n')
    script.chmod(0o755)
    consumer = f"while read -r line; do {script} $line; done" if scenario.is_control else f"xargs -L 1 {script}"
    command = ["bash", "-c", f"{scenario.build_program('model.cpp')} {STEP_COUNT} | {consumer}"]
    directory = scenario.create_directory("work")
    first = scenario.start_run(OPTIONS, command, directory)
    wait_until(lambda: read_status(directory / "run")["last_acknowledged_position"] >= 50, "a checkpoint")
    first.send_signal(signal.SIGTERM)
    require(first.wait_for_exit().status == 143, f"the stop failed: {first.describe_result()}")
    second = scenario.complete_run(f"{OPTIONS} --resume", command, directory, 90)
    steps = [int(line.split()[1]) for line in (first.output + second.output).splitlines()]
    return (
        second.status == 0 and steps == list(range(STEP_COUNT)),
        f"status 0 and {STEP_COUNT} steps",
        f"status {second.status}, {len(steps) - len(set(steps))} steps repeated, {STEP_COUNT - len(set(steps))} lost",
    )


run_scenario(check_output)
