"""Bug: A refused --resume-from resets the count of printed lines.

Trigger: SIGINT to a run; `--resume-from` with a mistyped name, which is refused; then `--resume`.
"""

import signal

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=390", "name=200", "print=10", "sleep=300"]
    expected = scenario.run_sequential([*program, "sleep=0"]).output.splitlines()
    options = ["run", "--nodes", 3, "--run-directory", "run", "--checkpoint-interval", 0]
    first = scenario.start_reprise(*options, "--", *program)
    wait_until(lambda: "step 250 " in first.output, "the line of step 250", 30)
    first.send_signal(signal.SIGINT)
    require(first.wait_for_exit().status == 130, f"the first run was not interrupted: {first.describe_result()}")
    if not scenario.is_control:
        refused = scenario.run_reprise(*options, "--resume-from", "step200", "--", *program)
        require(refused.status == 1, f"the mistyped name was not refused: {refused.describe_result()}")
    resumed = scenario.run_reprise(*options, "--resume", "--", *program)
    lines = (first.output + resumed.output).splitlines()
    return (
        resumed.status == 0 and lines == expected,
        f"{len(expected)} lines, each once",
        f"status {resumed.status} and {len(lines)} lines, of which {len(lines) - len(set(lines))} are repeats",
    )


run_scenario(run_steps)
