"""Bug: A wrapper script's line after a killed model replaces a line of the model in standard output.

Trigger: `sh -c './model; status=$?; echo "model status $status"; exit $status'`, and SIGKILL to the model of rank
0.

Control: no fault.
"""


from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    script = f'{PYTHON} {scenario.copy_source("steps.py")}; status=$?; echo "model status $status"; exit $status'
    process = scenario.start_run("--nodes 2 --spares 1 --workers 1", ["sh", "-c", script], directory)
    scenario.wait_for_checkpoint(directory / "run")
    if not scenario.is_control:
        scenario.signal_program(directory / "run", 0, is_wrapped=True)
    actual = process.wait_for_exit(45)
    expected_lines = [f"step {step} {2.0 * step}" for step in range(1, 41)] + ["model status 0"]
    lines = actual.output.splitlines()
    differences = [
        [line for line in left if line not in right]
        for left, right in ((expected_lines, lines), (lines, expected_lines))
    ]
    return (
        (actual.status, lines) == (0, expected_lines),
        "status 0 and the 41 lines of a run without faults",
        f"status {actual.status}, missing {differences[0]}, additional {differences[1]}",
    )


run_scenario(check_output)
