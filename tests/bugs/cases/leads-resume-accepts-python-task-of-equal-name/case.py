"""Bug: `--resume` accepts a command that launches another Python function of the same name, and mixes the two runs.

Trigger: an argument selects one of two definitions, in a loop or before it, with and without a jump of the loop.

Control: only the extensions with the same function, which must succeed.
"""

from pathlib import Path

from harness.processes import Process, require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_resumes(scenario: Scenario) -> Verdict:
    model = [PYTHON, scenario.copy_source("model.py")]
    expected_output = scenario.run_sequential([*model, "add", "add", 12, "plain"]).output

    def run_model(directory: Path, options: str, *arguments: object) -> Process:
        command = [*model, *arguments, directory.name]
        return scenario.complete_run(f"--nodes 2 --workers 1 {options}", command, directory)

    for directory in map(scenario.create_directory, ("plain", "jump")):
        require(run_model(directory, "", "add", "add", 4).status == 0, "the first run failed")
        for choices in [] if scenario.is_control else [("add", "double"), ("double", "add")]:
            run = run_model(directory, "--resume", *choices, 8)
            if run.status != 1 or "same name" not in run.error:
                return False, f"a refusal of {choices} with a {directory.name} loop", run.describe_result()
        for step_count in (8, 12):
            run = run_model(directory, "--resume", "add", "add", step_count)
        if run.result != (0, expected_output):
            return False, expected_output, run.describe_result()
    return True, "refusals and exact extensions", "those"


run_scenario(check_resumes)
