"""Bug: A recovery truncates the counter of Python's `register_loop_state` if it is a float, and the run ends with a
wrong result.

Trigger: `model_time, step = runtime.register_loop_state(model_time, step)` in `while model_time < 216`, with steps
of 1.125, and one killed program after a checkpoint. Only the type annotation says that the counter is an `int`;
without a fault the call returns the float unchanged. The control passes `step` first.
"""


from harness.processes import ScenarioError, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINE = "192 steps, level 216.0"


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    process = scenario.start_run("--nodes 2 --workers 1 --checkpoint-interval 0 --standby off", command, directory)
    wait_until(
        lambda: process.poll() is not None
        or scenario.query_status(directory / "run").get("last_acknowledged_position", 0) > 0,
        "a checkpoint",
    )
    if process.poll() is None:
        scenario.signal_program(directory / "run", 1)
    result = process.wait_for_exit(40)
    if "TypeError" in result.error:
        return True, f"{EXPECTED_LINE!r} or a refusal", "a refusal"
    if result.status is None:
        raise ScenarioError(result.describe_result())
    return result.output.strip() == EXPECTED_LINE, f"{EXPECTED_LINE!r} or a refusal", result.describe_result()


run_scenario(check_scenario)
