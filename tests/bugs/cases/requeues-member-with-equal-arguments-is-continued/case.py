"""Bug: After a requeue, a job's first `--resume-from` continues the branch of its second, whose arguments are equal.

Trigger: A job runs two members that differ only in their environment, and its script moves the outputs away after each.
It is requeued during the second member.

Control: The job is not requeued.
"""

import os
import shutil
import signal
from pathlib import Path

from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict


def check_members(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")

    def start_member(case: Path, options: str, argument: int, perturbation: int, pause_step: int = 0) -> Process:
        environment = os.environ | {"PERTURBATION": str(perturbation), "PAUSE_STEP": str(pause_step)}
        words = ["run", "--nodes", 2, "--workers", 1, "--run-directory", "run", *options.split()]
        return scenario.start_reprise(*words, "--", program, argument, cwd=case, env=environment)

    def run_job(name: str, pause_steps: list[int]) -> list[object]:
        """Returns the results of the last start."""
        case = scenario.create_directory(name)
        require(start_member(case, "", 0, 0).wait_for_exit(90).status == 0, "the spin-up failed")
        results: list[object] = []
        for restart_count, pause_step in enumerate([*pause_steps, 0]):
            results.clear()
            options = f"--job-id 7:{restart_count} --resume-from spin-up"
            for perturbation in (1, 2):
                process = start_member(case, options, 1, perturbation, pause_step * (perturbation - 1))
                if pause_step and perturbation == 2:
                    wait_until(lambda: "paused" in process.error, f"step {pause_step}", 90)
                    process.send_signal(signal.SIGINT)
                results += [process.wait_for_exit(90).result, read_tree(case / "out")]
                if process.status == 0:
                    shutil.move(case / "out", scenario.create_unique_path("archive"))
        return results

    expected = run_job("reference", [])
    results = run_job("requeued", [] if scenario.is_control else [28])
    return results == expected, expected, results


run_scenario(check_members)
