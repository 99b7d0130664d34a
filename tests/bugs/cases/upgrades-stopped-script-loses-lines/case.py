"""Bug: The resume of a wrapper script that 0.4.0 has stopped loses lines of standard output (status 0).

Trigger: no fault. 0.4.0 runs `./model; echo end` and gets SIGTERM. It lets the script continue, and counts `end` as a
printed line. The case writes that count, in the format of 0.4.0, after a stop of this version.

Control: The count is that of a script without `echo`.
"""

import signal

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    command = ["bash", "-c", f"{model} steps=300 print=5 sleep=1000; echo end"]
    first = scenario.start_run("--nodes 2 --workers 1", command, directory)
    wait_until(lambda: "step 20 " in first.output, "step 20")
    first.send_signal(signal.SIGTERM)
    require(first.wait_for_exit().status == 143, f"the stop failed: {first.describe_result()}")
    line_count = len(first.output.splitlines()) + (0 if scenario.is_control else 1)
    next(scenario.directory.rglob("printed-lines")).write_text(f"{line_count:20}\n")
    resumed = scenario.complete_run("--nodes 2 --workers 1 --resume", command, directory, 60)
    require(resumed.status == 0, f"the resume failed: {resumed.describe_result()}")
    wrong_steps = [step for step in range(5, 301, 5) if (first.output + resumed.output).count(f"step {step} ") != 1]
    return not wrong_steps, "one line for every fifth step", f"none or several for the steps {wrong_steps}"


run_scenario(check_lines)
