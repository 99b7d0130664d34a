"""Bug: A task reads another directory's file after `main` has called `chdir`.

Trigger: `main` enters one directory for each ensemble member and launches a task that opens the relative path
`wind.txt`.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_ensemble(scenario: Scenario) -> Verdict:
    script = scenario.copy_source("ensemble.py")
    command = [PYTHON, script, "absolute" if scenario.is_control else "relative"]
    outputs = []
    for name, options in ("sequential", "--sequential"), ("parallel", "--nodes 4 --workers 1"):
        for member in range(3):
            (scenario.create_directory(f"{name}/member{member}") / "wind.txt").write_text(f"{member + 1}\n")
        outputs.append(scenario.complete_run(options, command, scenario.directory / name))
    if outputs[0].status != 0 or outputs[0].output != "[8.0, 16.0, 24.0]\n":
        raise ScenarioError(f"the sequential run gave {outputs[0].describe_result()}")
    return outputs[1].result == outputs[0].result, outputs[0].describe_result(), outputs[1].describe_result()


run_scenario(check_ensemble)
