"""Bug: If a job script prints fewer lines before a model whose log it follows, a resume loses lines of the model.

Trigger: `env; tail -f log & ./model >> log` is resumed with 5 environment variables fewer.

Control: The environment is unchanged.
"""

import os
import signal

from harness.processes import require
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 200
OPTIONS = ["--nodes", 2, "--checkpoint-interval", 0.5]


def check_output(scenario: Scenario) -> Verdict:
    model = scenario.build_program("row_writer.cpp")
    command = ["bash", "-c", f"env; touch log; {model} {STEP_COUNT} >> log & tail -n +1 -s 0.1 --pid $! -f log; wait"]
    variables = {f"JOB_VARIABLE_{index}": "1" for index in range(5)}
    os.environ.update(variables)
    run = LocalRun(scenario)
    run.start_launcher(OPTIONS, command)
    scenario.wait_for_checkpoint(run.run_directory, 60)
    run.launcher.send_signal(signal.SIGTERM)
    require(run.wait_for_exit() == 143, f"the stop failed: {run.read_error()}")
    if not scenario.is_control:
        for name in variables:
            del os.environ[name]
    run.start_launcher([*OPTIONS, "--resume"], command)
    status = run.wait_for_exit()
    steps = [int(line.split()[1]) for line in run.read_lines() if line.startswith("step ")]
    return (
        status == 0 and steps == list(range(STEP_COUNT)),
        f"status 0 and each of {STEP_COUNT} lines once",
        f"status {status}, {STEP_COUNT - len(set(steps))} lost and {len(steps) - len(set(steps))} repeated lines",
    )


run_scenario(check_output)
