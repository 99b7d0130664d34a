"""Bug: The extension of a branch falls back to a checkpoint of another branch, and ends with its result (status 0).

Trigger: two members branch from `spin-up`. `--resume-from` returns to the last checkpoint of the first, and `--resume`
then extends that member. The control omits the second member.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_extension(scenario: Scenario) -> Verdict:
    program = scenario.build_program("perturbed_model.cpp")
    case = scenario.create_directory("case")

    def complete_run(options: str, step_count: int, perturbation: int) -> str:
        command = [program, step_count, perturbation, f"end-{perturbation}"]
        process = scenario.complete_run(f"--nodes 2 --workers 1 {options}", command, case, 90)
        require(process.status == 0, f"the run with '{options}' failed: {process.describe_result()}")
        return process.output.strip()

    complete_run("--keep-checkpoints 10", 40, 1)
    if not scenario.is_control:
        complete_run("--resume-from spin-up", 20, 2)
    complete_run("--resume-from end-1", 40, 1)
    actual = complete_run("--resume", 60, 1)
    expected = scenario.run_reference([program, 60, 1])[0][0]
    other_result = scenario.run_reference([program, 60, 2])[0][0]
    return actual == expected, expected, f"{actual} (the other member has {other_result})"


run_scenario(check_extension)
