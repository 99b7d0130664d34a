"""Bug: `--resume` takes over an abandoned `--resume-from` although the newest checkpoint was saved with its arguments.

Trigger: the command that saved the newest checkpoint had `--accept-changed-program`, and the later two do not.
In the control, none has it.
"""

import os
import signal

from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    program = scenario.build_program("perturbed_model.cpp")
    case = scenario.create_directory("case")

    def start_command(options: str, step_count: int, pause_step: int = 0) -> Process:
        words = f"--quiet --nodes 2 --workers 1 --run-directory run {options}".split()
        environment = os.environ | {"PAUSE_STEP": str(pause_step)}
        return scenario.start_reprise("run", *words, "--", program, step_count, 1, cwd=case, env=environment)

    def interrupt_command(options: str, pause_step: int) -> None:
        process = start_command(options, 40, pause_step)
        wait_until(lambda: "paused" in process.error, "the pause")
        process.send_signal(signal.SIGINT)
        process.wait_for_exit()

    require(start_command("", 20).wait_for_exit().status == 0, "the first run failed")
    interrupt_command("--resume" if scenario.is_control else "--resume --accept-changed-program", 38)
    task_count = scenario.list_checkpoints(case / "run")[0]["position"]
    interrupt_command("--resume-from spin-up", -1)
    process = start_command("--resume", 40).wait_for_exit()
    expected = f"from the checkpoint at task {task_count};"
    return process.status == 0 and expected in process.error, expected, process.error


run_scenario(check_resume)
