"""Bug: A --resume that falls back to an older checkpoint drops new lines of standard output, with status 0.

Trigger: SIGTERM to a run at step 300; `--resume` with 255 steps, which takes the newest checkpoint that matches
(step 200). No fault. Any resume that differs after that checkpoint is affected, and so is the extension of a run
that was stopped after printing its closing lines.
"""

import signal

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "name=200", "print=10", "sleep=200"]
    expected = scenario.run_sequential([*program, "steps=255", "sleep=0"]).output.splitlines()[-1]
    options = ["run", "--nodes", 3, "--run-directory", "run"]
    first = scenario.start_reprise(*options, "--", *program, "steps=100000")
    wait_until(lambda: "step 300 " in first.output, "the line of step 300", 30)
    first.send_signal(signal.SIGTERM)
    require(first.wait_for_exit().status == 143, f"the first run did not stop: {first.describe_result()}")
    # The run has gone too far. Its newest checkpoint that matches a run of 255 steps is step-200.
    resume_options = ["--resume-from", "step-200"] if scenario.is_control else ["--resume"]
    resumed = scenario.run_reprise(*options, *resume_options, "--", *program, "steps=255")
    print(resumed.error)
    lines = resumed.output.splitlines()
    return (
        resumed.status == 0 and lines[-1:] == [expected],
        f"status 0 and the last line {expected!r}",
        f"status {resumed.status} and the lines {lines[-2:]}",
    )


run_scenario(run_steps)
