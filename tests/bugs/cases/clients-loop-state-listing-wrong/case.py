"""Bug: With loop state, a recovery lists the output directory as empty, and the run ends with a wrong result.

Trigger: the loop lists `output/` every 10 steps, the first time before an output task has made Reprise create it.
One listing lies between the iteration that the recovery jumps to and the checkpoint. Every variable is registered.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_recovery(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("snapshot_count.py")]
    directory = scenario.create_directory("work")
    if scenario.is_control:
        scenario.create_directory("work/output")
    process = scenario.start_run("--nodes 2 --spares 1 --workers 1 --checkpoint-interval 0", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    scenario.signal_program(directory / "run", 1)
    actual = process.wait_for_exit(60)
    if scenario.query_status(directory / "run").get("epoch", 0) < 2:
        raise ScenarioError(f"the run did not recover: {actual.describe_result()}")
    return actual.result == (0, "level 1900.0\n"), "status 0, 'level 1900.0'", actual.describe_result()


run_scenario(check_recovery)
