"""Bug: After a requeue, a job's second `--resume-from` starts from that checkpoint again, not from its own last one.

Trigger: A job runs two members from `spin-up` with `--job-id`, and is requeued during the second.

Control: The job runs only the second member.
"""

import os
import signal

from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_progress(scenario: Scenario) -> Verdict:
    program = scenario.build_program("perturbed_model.cpp")
    case = scenario.create_directory("case")
    require(scenario.complete_run("--workers 1", [program, 10, 0], case, 90).status == 0, "the spin-up failed")

    def start_job(restart_count: int, pause_step: int) -> Process:
        options = f"run --workers 1 --run-directory run --job-id 7:{restart_count} --resume-from spin-up".split()
        if not scenario.is_control:
            first = scenario.run_reprise(*options, "--", program, 40, 1, cwd=case, timeout_seconds=90)
            require(first.status == 0, "the first member failed")
        environment = os.environ | {"PAUSE_STEP": str(pause_step)}
        return scenario.start_reprise(*options, "--", program, 40, 2, cwd=case, env=environment)

    process = start_job(0, 28)
    wait_until(lambda: "paused" in process.error, "step 28", 90)
    process.send_signal(signal.SIGINT)
    process.wait_for_exit(90)
    process = start_job(1, 0).wait_for_exit(90)
    is_continued = process.status == 0 and "from the checkpoint at task 40;" not in process.error
    return is_continued, "a resume from a checkpoint after `spin-up`", process.describe_result()


run_scenario(check_progress)
