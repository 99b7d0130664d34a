"""Bug: After a requeue, a job's first `--overwrite` resumes the run of its second one, and prints that result (N5, P7).

Trigger: a job script runs two members with `--job-id` and `--overwrite` in one run directory, and is requeued during
the second. The program has loop state; without it, the first member fails as "changed". In the control, the job is
requeued during the first member.
Cause: apply_job_progress() compares the key of the saving command only if there is a `--resume-from`.
"""

import os
import signal

from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 60
AMPLITUDES = [1, 2]


def check_requeue(scenario: Scenario) -> Verdict:
    program = scenario.build_program("storm_model.cpp")
    case = scenario.create_directory("case")

    def start_member(amplitude: int, restart_count: int, pause_step: int = 0) -> Process:
        options = f"--quiet --nodes 2 --workers 1 --run-directory run --job-id 7:{restart_count} --overwrite"
        environment = os.environ | {"PAUSE_STEP": str(pause_step)}
        command = [program, STEP_COUNT, amplitude]
        return scenario.start_reprise("run", *options.split(), "--", *command, cwd=case, env=environment)

    if not scenario.is_control:
        require(start_member(1, 0).wait_for_exit().status == 0, "the first member failed")
    process = start_member(1 if scenario.is_control else 2, 0, pause_step=40)
    wait_until(lambda: "paused" in process.error, "step 40")
    process.send_signal(signal.SIGINT)
    process.wait_for_exit()

    results = [start_member(amplitude, 1).wait_for_exit().result for amplitude in AMPLITUDES]
    expected = [(0, scenario.run_reference([program, STEP_COUNT, value])[0][0] + "\n") for value in AMPLITUDES]
    return results == expected, expected, results


run_scenario(check_requeue)
