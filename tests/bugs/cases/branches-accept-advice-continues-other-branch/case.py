"""Bug: `--resume --accept-changed-program` after a refused `--resume-from` continues the earlier branch.

Trigger: a rebuilt program branches from `spin-up`, and is refused. The user passes those options,
with the arguments of the refused command. The control keeps `--resume-from`.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --workers 1"


def check_branch(scenario: Scenario) -> Verdict:
    program = scenario.build_program("perturbed_model.cpp")
    case = scenario.create_directory("case")
    require(scenario.complete_run(OPTIONS, [program, 40, 1], case).status == 0, "the first member failed")
    scenario.build_program("perturbed_model.cpp", "-O0")
    command = [program, 40, 2]
    refused = scenario.complete_run(f"{OPTIONS} --resume-from spin-up", command, case)
    require(refused.status == 1, refused.describe_result())
    options = f"{'--resume-from spin-up' if scenario.is_control else '--resume'} --accept-changed-program"
    process = scenario.complete_run(f"{OPTIONS} {options}", command, case)
    expected = (0, scenario.run_reference(command)[0][0] + "\n")
    return process.result == expected, expected, process.describe_result()


run_scenario(check_branch)
