"""Bug: Each start of a requeued job repeats its finished `--resume-from` commands, unless its script skips them.

Trigger: A job runs two members from `spin-up` with `--job-id`, and is requeued after the second.

Control: The job runs only the first member.
"""

from harness.processes import Process, require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_progress(scenario: Scenario) -> Verdict:
    program = scenario.build_program("perturbed_model.cpp")
    case = scenario.create_directory("case")

    def run_command(options: str, step_count: int, perturbation: int) -> Process:
        process = scenario.complete_run(f"--workers 1 {options}", [program, step_count, perturbation], case, 90)
        require(process.status == 0, f"the run with '{options}' failed: {process.describe_result()}")
        return process

    run_command("", 10, 0)
    for perturbation in [1] if scenario.is_control else [1, 2]:
        run_command("--job-id 7:0 --resume-from spin-up", 40, perturbation)
    process = run_command("--job-id 7:1 --resume-from spin-up", 40, 1)
    return "from the checkpoint at task 40;" not in process.error, "no repeat from `spin-up`", process.error


run_scenario(check_progress)
