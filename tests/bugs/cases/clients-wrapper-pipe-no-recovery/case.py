"""Bug: With `./model | tee model.log`, one killed program ends the run instead of starting a recovery.

Trigger: `reprise run --nodes 2 --spares 1 -- bash -c './model | tee model.log'`, and SIGKILL to one node's model.
Likewise `./model; ls`.

Control: the same fault with `set -o pipefail`, which passes the status 137 on.
"""


from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_kill(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    model = f"{PYTHON} {scenario.copy_source('steps.py')}"
    command = ["bash", "-c", f"set {'-' if scenario.is_control else '+'}o pipefail; {model} | tee model.log"]
    process = scenario.start_run("--nodes 2 --spares 1 --workers 1", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    scenario.signal_program(directory / "run", 1, is_wrapped=True)
    actual = process.wait_for_exit(45)
    return (
        actual.status == 0 and actual.output.endswith("step 40 80.0\n"),
        "status 0, 'step 40 80.0'",
        actual.describe_result(),
    )


run_scenario(check_kill)
