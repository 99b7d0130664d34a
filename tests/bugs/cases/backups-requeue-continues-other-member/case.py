"""Bug: After a requeue, a job's first `--resume-from spin-up` continues the branch of its second command (status 0).

Trigger: a job script runs two members from one checkpoint with `--job-id`, and is requeued during the second.
In the control, it is requeued during the first.
"""

import os
import signal

from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 40
PERTURBATIONS = [1, 2]


def check_requeue(scenario: Scenario) -> Verdict:
    program = scenario.build_program("perturbed_model.cpp")
    case = scenario.create_directory("case")
    require(scenario.complete_run("--nodes 2 --workers 1", [program, 10, 0], case).status == 0, "the spin-up failed")

    def start_member(perturbation: int, restart_count: int, pause_step: int = 0) -> Process:
        options = f"--quiet --nodes 2 --workers 1 --run-directory run --job-id 7:{restart_count} --resume-from spin-up"
        environment = os.environ | {"PAUSE_STEP": str(pause_step)}
        command = [program, STEP_COUNT, perturbation]
        return scenario.start_reprise("run", *options.split(), "--", *command, cwd=case, env=environment)

    if not scenario.is_control:
        require(start_member(1, 0).wait_for_exit().status == 0, "the first member failed")
    process = start_member(1 if scenario.is_control else 2, 0, pause_step=28)
    wait_until(lambda: "paused" in process.error, "step 28")
    process.send_signal(signal.SIGINT)
    process.wait_for_exit()

    results = [start_member(perturbation, 1).wait_for_exit().result for perturbation in PERTURBATIONS]
    expected = [(0, scenario.run_reference([program, STEP_COUNT, value])[0][0] + "\n") for value in PERTURBATIONS]
    return results == expected, expected, results


run_scenario(check_requeue)
