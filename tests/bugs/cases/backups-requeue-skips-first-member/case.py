"""Bug: A job's second `--resume-from` continues the branch of its first, if that is the only one of an earlier start.

Trigger: The job is requeued between two members, and its script skips the finished one.

Control: Both run in one start.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_second_member(scenario: Scenario) -> Verdict:
    program = scenario.build_program("perturbed_model.cpp")
    case = scenario.create_directory("case")
    require(scenario.complete_run("--workers 1", [program, 10, 0], case, 90).status == 0, "the spin-up failed")

    def run_member(restart_count: int, perturbation: int) -> tuple[int | None, str]:
        options = f"--workers 1 --job-id 7:{restart_count} --resume-from spin-up"
        return scenario.complete_run(options, [program, 40, perturbation], case, 90).result

    require(run_member(0, 1)[0] == 0, "the first member failed")
    actual = run_member(0 if scenario.is_control else 1, 2)
    expected = (0, scenario.run_reference([program, 40, 2])[0][0] + "\n")
    return actual == expected, expected, actual


run_scenario(check_second_member)
