"""Bug: A run without faults stops, because it has not kept the version of an output that its checkpoint has.

Trigger: before the checkpoint, a task looks for `state.txt` ahead of its first version, or `main` looks it up.

Control: Nothing looks at it.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_run(scenario: Scenario) -> Verdict:
    for observer in ["nothing"] if scenario.is_control else ["task", "main"]:
        command = [PYTHON, scenario.copy_source("model.py"), observer]
        result = scenario.complete_run("--nodes 1 --workers 1", command, scenario.create_directory(observer), 100)
        if not (is_exact := result.status == 0 and result.output.strip() == "1"):
            break
    return select_outcome(is_exact, result.status == 1), "status 0 and 1", f"{observer}: {result.describe_result()}"


run_scenario(check_run)
