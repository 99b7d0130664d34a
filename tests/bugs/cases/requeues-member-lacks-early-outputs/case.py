"""Bug: The continued member of a requeued job ends with status 0, but lacks its outputs and history records from before
the interruption.

Trigger: A job runs two `--resume-from` members. Its script empties `out` before each member, or moves `out` away after
each. It is requeued during member 2. Control: The job is not requeued.
"""

import os
import shutil
import signal
from pathlib import Path

from harness.processes import Process, require, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict


def check_members(scenario: Scenario) -> Verdict:
    model = scenario.copy_source("model.py")

    def start_member(case: Path, options: str, member: int, pause_step: int = 0) -> Process:
        words = ["run", "--nodes", 2, "--workers", 1, "--run-directory", "run", *options.split()]
        environment = os.environ | {"PAUSE_STEP": str(pause_step)}
        return scenario.start_reprise(*words, "--", PYTHON, model, member, cwd=case, env=environment)

    def run_job(script: str, pause_steps: list[int]) -> dict[str, bytes]:
        """Returns the outputs of member 2."""
        case = scenario.create_directory(scenario.create_unique_path(script))
        require(start_member(case, "", 0).wait_for_exit(60).status == 0, "the spin-up failed")
        for restart_count, pause_step in enumerate([*pause_steps, 0]):
            for member in (1, 2):
                if script == "remove":
                    shutil.rmtree(case / "out", ignore_errors=True)
                options = f"--job-id 7:{restart_count} --resume-from spin-up"
                process = start_member(case, options, member, pause_step * (member - 1))
                if pause_step and member == 2:
                    wait_until(lambda: "paused" in process.error, f"step {pause_step}", 60)
                    process.send_signal(signal.SIGINT)
                    process.wait_for_exit(60)
                    break
                require(process.wait_for_exit(60).status == 0, f"member {member} failed: {process.describe_result()}")
                files = read_tree(case / "out")
                if script == "move":
                    shutil.move(case / "out", scenario.create_unique_path("archive"))
        return files

    expected_files = run_job("move", [])
    wrong_names = {}
    for script in ("remove", "move"):
        files = run_job(script, [] if scenario.is_control else [22])
        names = [name for name, content in expected_files.items() if files.get(name) != content]
        wrong_names[script] = sorted({name.split("/")[0] for name in names})
    return not any(wrong_names.values()), "all outputs of member 2", f"status 0, missing or incomplete: {wrong_names}"


run_scenario(check_members)
