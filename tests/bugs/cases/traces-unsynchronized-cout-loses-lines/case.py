"""Bug: A recovery loses and repeats lines if a program prints with both printf and an unsynchronized std::cout.

Trigger: The program calls `std::ios::sync_with_stdio(false)`. The agent of node 1 is suspended.

Control: The same fault, with a synchronized std::cout.
"""

import signal
from collections import Counter

from harness.processes import require, send_signal, wait_until
from harness.scenario import Scenario, find_agent, read_status, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "synchronized" if scenario.is_control else "unsynchronized"]
    reference = scenario.start_process(command)
    directory = scenario.create_directory("work")
    process = scenario.start_run("--nodes 3 --workers 1 --checkpoint-interval 0.5", command, directory)
    wait_until(lambda: read_status(directory / "run")["last_acknowledged_position"] >= 30, "a checkpoint")
    send_signal([find_agent(process, 1)], signal.SIGSTOP)
    actual = Counter(process.wait_for_exit(90).output.splitlines())
    expected = Counter(reference.wait_for_exit().output.splitlines())
    require(reference.status == 0, f"the reference run failed: {reference.describe_result()}")
    require("epoch 2 starts" in process.error, "the suspension caused no recovery")
    return (
        process.status == 0 and actual == expected,
        f"status 0 and each of {expected.total()} lines once, in any order",
        f"status {process.status}, {(expected - actual).total()} lines lost, {(actual - expected).total()} repeated",
    )


run_scenario(check_output)
