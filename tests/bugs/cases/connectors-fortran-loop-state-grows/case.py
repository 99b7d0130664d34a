"""Bug: A Fortran run whose loop state has a growing allocatable array survives no failure.

Trigger: `samples = [samples, value]` in a loop that calls `reprise_register_loop_state(step, samples)`, and one
killed program after a checkpoint. The control allocates the whole array first.
"""


from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.f90", "-O2", "-g"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential(command, scenario.create_directory("reference"))
    directory = scenario.create_directory("work")
    process = scenario.start_run("--nodes 2 --workers 1 --checkpoint-interval 0 --standby off", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    scenario.signal_program(directory / "run", 1)
    actual = process.wait_for_exit(40)
    if actual.status is None:
        raise ScenarioError(actual.describe_result())
    return actual.status == 0 and actual.output == expected.output, expected.describe_result(), actual.describe_result()


run_scenario(check_scenario)
