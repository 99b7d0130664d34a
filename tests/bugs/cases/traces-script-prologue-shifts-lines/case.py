"""Bug: If a job script prints another number of lines before a filtered model, a resume loses or repeats model lines.

Trigger: `env; ./model | awk '{ print }'` is resumed with 5 environment variables fewer, and `env; ./model | tee log`
with 5 more.

Control: The same changes, but the model has no filter.
"""

import os
import signal

from harness.processes import require, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 100
OPTIONS = ["run", "--quiet", "--run-directory", "run", "--nodes", 2, "--workers", 1, "--checkpoint-interval", 0.5]
LONGER_ENVIRONMENT = os.environ | {f"JOB_VARIABLE_{index}": "1" for index in range(5)}


def count_errors(scenario: Scenario, name: str, script: str, environments: list[dict[str, str]]) -> tuple[int, int]:
    """Returns the numbers of lost and of repeated steps."""
    directory = scenario.create_directory(name)
    first = scenario.start_reprise(*OPTIONS, "--", "bash", "-c", script, cwd=directory, env=environments[0])
    wait_until(lambda: read_status(directory / "run")["last_acknowledged_position"] >= 20, "a checkpoint", 90)
    first.send_signal(signal.SIGTERM)
    require(first.wait_for_exit().status == 143, f"the stop failed: {first.describe_result()}")
    second = scenario.start_reprise(
        *OPTIONS, "--resume", "--", "bash", "-c", script, cwd=directory, env=environments[1]
    ).wait_for_exit(90)
    require(second.status == 0, f"the resume failed: {second.describe_result()}")
    steps = [line.split()[1] for line in (first.output + second.output).splitlines() if line.startswith("step ")]
    return STEP_COUNT - len(set(steps)), len(steps) - len(set(steps))


def check_output(scenario: Scenario) -> Verdict:
    script = f"env; {scenario.build_program('model.cpp')} {STEP_COUNT}"
    awk_filter, tee_filter = ("", "") if scenario.is_control else (" | awk '{ print }'", " | tee model.log")
    awk_counts = count_errors(scenario, "awk", script + awk_filter, [LONGER_ENVIRONMENT, dict(os.environ)])
    tee_counts = count_errors(scenario, "tee", script + tee_filter, [dict(os.environ), LONGER_ENVIRONMENT])
    return (
        awk_counts == tee_counts == (0, 0),
        f"each of {STEP_COUNT} steps once",
        f"(lost, repeated) steps: {awk_counts} for the shorter environment, {tee_counts} for the longer one",
    )


run_scenario(check_output)
