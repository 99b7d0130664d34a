"""Bug: `--resume` refuses equal initial values of Python loop state, because it compares object identities.

Trigger: the first job uses the default `--duration` 0.5, and the resume passes `--duration 0.5`. A text option
behaves likewise.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("adaptive_step.py")]
    directory = scenario.create_directory("work")
    first = scenario.complete_run("--nodes 2 --workers 1", [*command, "--steps", "20"], directory)
    if first.status != 0:
        raise ScenarioError(first.describe_result())
    equal_option = [] if scenario.is_control else ["--duration", "0.5"]
    actual = scenario.complete_run(
        "--nodes 2 --workers 1 --resume", [*command, "--steps", "40", *equal_option], directory
    )
    return actual.result == (0, "level 20.0\n"), "status 0, 'level 20.0'", actual.describe_result()


run_scenario(check_resume)
