"""Bug: After a `--resume-from` was stopped in its set-up, `--resume` ends with the earlier branch's result (status 0).

Trigger: SIGTERM before the new branch has reached the selected checkpoint. A `--resume` with the earlier branch's
arguments must still continue that branch, and so must one that follows a refusal.

Control: The new branch is not stopped.
"""

import os
import signal

from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    program = scenario.build_program("perturbed_model.cpp")
    case = scenario.create_directory("case")

    def start_member(options: str, step_count: int, perturbation: int, pause_step: int = 0) -> Process:
        words = f"run --run-directory run --nodes 2 --workers 1 {options}".split()
        environment = os.environ | {"PAUSE_STEP": str(pause_step)}
        return scenario.start_reprise(*words, "--", program, step_count, perturbation, cwd=case, env=environment)

    def interrupt_branch(step_count: int, perturbation: int) -> None:
        process = start_member("--resume-from spin-up", step_count, perturbation, -1)
        wait_until(lambda: "paused" in process.error and scenario.query_status(case / "run")["nodes"], "the set-up")
        process.send_signal(signal.SIGTERM)
        require(process.wait_for_exit(90).status == 143, f"the stop failed: {process.describe_result()}")

    require(start_member("", 40, 1).wait_for_exit(90).status == 0, "the first member failed")
    interrupt_branch(40, 1)
    repeat = start_member("--resume", 40, 1).wait_for_exit(90)
    if repeat.status != 0 or "at task 164" not in repeat.error:
        return False, "a resume of the first member from its final checkpoint", repeat.error

    if scenario.is_control:
        require(start_member("--resume-from spin-up", 12, 2).wait_for_exit(90).status == 0, "the second member failed")
    else:
        interrupt_branch(60, 2)
    results = [start_member("--resume", 60, 2).wait_for_exit(90).result]
    require(start_member("--resume-from final", 70, 2).wait_for_exit(90).status == 1, "a longer run has matched final")
    results.append(start_member("--resume", 70, 2).wait_for_exit(90).result)
    expected = [(0, scenario.run_reference([program, step_count, 2])[0][0] + "\n") for step_count in (60, 70)]
    return results == expected, expected, results


run_scenario(check_resume)
