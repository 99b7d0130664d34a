"""Bug: At a stop, the filter in `./model > >(wc -l)` sees the end of its input, and its partial result replaces the
real one.

Trigger: `bash -c "./model > >(wc -l); sleep 1"`, SIGTERM to the launcher, and `--resume`. `>(sort)` gave 168 repeated
and 168 lost lines.

Control: `./model | wc -l`.
"""

import signal

from harness.processes import require, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict


def check_result(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp")
    command = ["bash", "-c", f"{model} 900 3 {'| wc -l' if scenario.is_control else '> >(wc -l)'}; sleep 1"]
    for attempt in range(5):
        directory = scenario.create_directory(f"work-{attempt}")
        first_process = scenario.start_run("--nodes 3 --workers 1", command, directory)
        wait_until(lambda: read_status(directory / "run")["last_acknowledged_position"] > 0, "a checkpoint")
        first_process.send_signal(signal.SIGTERM)
        require(first_process.wait_for_exit().status == 143, first_process.describe_result())
        second_process = scenario.complete_run("--nodes 3 --workers 1 --resume", command, directory, 60)
        result = second_process.status, first_process.output + second_process.output
        if result != (0, "2701\n"):
            break
    return result == (0, "2701\n"), "status 0 and the line 2701", result


run_scenario(check_result)
