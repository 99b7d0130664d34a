"""Bug: A requeued `--resume-from spin-up` job continues another job's branch, and prints that result (N5, P4, B3).

Trigger: one job for each branch, as cluster.md advises. Job 7 is preempted after a checkpoint, job 8 runs its branch
meanwhile, and job 7 starts again. The program has loop state. In the control, job 8 runs before job 7.
Cause: read_job_progress() takes the job's last command in the lineage for the one that has saved the newest checkpoint,
although a later command has. So has_saved_own_branch() is true, and `--resume-from` becomes `--resume`.
"""

import os
import signal

from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 60


def check_requeue(scenario: Scenario) -> Verdict:
    program = scenario.build_program("storm_model.cpp")
    case = scenario.create_directory("case")
    require(scenario.complete_run("--nodes 2 --workers 1", [program, 12, 0], case).status == 0, "the spin-up failed")

    def start_job(job_id: str, amplitude: int, pause_step: int = 0) -> Process:
        options = f"--quiet --nodes 2 --workers 1 --run-directory run --job-id {job_id} --resume-from spin-up"
        environment = os.environ | {"PAUSE_STEP": str(pause_step)}
        command = [program, STEP_COUNT, amplitude]
        return scenario.start_reprise("run", *options.split(), "--", *command, cwd=case, env=environment)

    if scenario.is_control:
        require(start_job("8:0", 2).wait_for_exit().status == 0, "job 8 failed")
    process = start_job("7:0", 1, pause_step=40)
    wait_until(lambda: "paused" in process.error, "step 40")
    process.send_signal(signal.SIGINT)
    process.wait_for_exit()
    if not scenario.is_control:
        require(start_job("8:0", 2).wait_for_exit().status == 0, "job 8 failed")

    result = start_job("7:1", 1).wait_for_exit().result
    expected = (0, scenario.run_reference([program, STEP_COUNT, 1])[0][0] + "\n")
    return result == expected, expected, result


run_scenario(check_requeue)
