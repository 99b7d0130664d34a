"""Bug: Promises: B3, B4, F4 (checkpoints are acknowledged and the run finishes); docs/guarantees.md: holding a frame
causes no deadlock.

Trigger: plain use, default settings, no fault, 3 or 4 nodes: `copy = launch(...)` with a result of 48 MiB;
`request_checkpoint()`; `wait(copy)`.

The control's value has 24 MiB.
"""


from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

EXPECTED_OUTPUT = "step 1 level 1\nstep 2 level 3\nstep 3 level 6\n"


def check_completion(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    launcher = scenario.start_reprise(
        "run", "--nodes", 4, "--run-directory", "run", "--", model, 24 if scenario.is_control else 48, name="run"
    )
    exit_status, output = launcher.poll(45), read_text("run.stdout")
    state = "no exit within 45 s" if exit_status is None else f"status {exit_status}"
    return (
        exit_status == 0 and output == EXPECTED_OUTPUT,
        "status 0 and 3 lines after a few seconds",
        f"{state} and {len(output.splitlines())} lines; status message {read_status('run')['message']!r}",
    )


run_scenario(check_completion)
