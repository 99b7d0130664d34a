"""Bug: A finished run cannot be extended if it has renamed an output just before its last `request_checkpoint`.

Trigger: no fault, one machine, default options. The program requests a checkpoint directly after its last step, as the
manual advises. In the control, a launch follows the rename in each step.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("model.py")]
    arguments = ["--wait"] if scenario.is_control else []
    directory = scenario.create_directory("case")
    first_run = scenario.complete_run("--nodes 2", [*program, 3, *arguments], directory)
    require(first_run.status == 0, f"the first run failed: {first_run.describe_result()}")
    run = scenario.complete_run("--nodes 2 --resume", [*program, 6, *arguments], directory)
    content = read_text(directory / "restart.txt")
    return (run.status, content) == (0, "6\n"), "status 0 and step 6", f"{run.describe_result()}, step {content}"


run_scenario(run_steps)
