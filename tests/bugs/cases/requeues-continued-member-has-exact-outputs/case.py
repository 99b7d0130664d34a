"""Bug: After a requeue, a job's later `--resume-from` loses its progress, or continues another member's branch.

Trigger: A job runs two members that write the same paths, and its script moves the outputs away after each. It is
requeued twice during the second member. A second job has members that differ only in their environment.

Control: The jobs are not requeued.
"""

import os
import shutil
import signal
from pathlib import Path

from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict

SPIN_UP_TASK_COUNT = 40


def check_members(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")

    def start_member(case: Path, options: str, argument: int, perturbation: int, pause_step: int = 0) -> Process:
        environment = os.environ | {"PERTURBATION": str(perturbation), "PAUSE_STEP": str(pause_step)}
        words = ["run", "--nodes", 2, "--workers", 1, "--run-directory", "run", *options.split()]
        return scenario.start_reprise(*words, "--", program, argument, cwd=case, env=environment)

    def run_job(name: str, arguments: list[int], pause_steps: list[int]) -> tuple[list[object], str]:
        """Returns the results of the last start, and the standard error of its last member."""
        case = scenario.create_directory(name)
        require(start_member(case, "", 0, 0).wait_for_exit(90).status == 0, "the spin-up failed")
        results: list[object] = []
        for restart_count, pause_step in enumerate([*pause_steps, 0]):
            results.clear()
            options = f"--job-id 7:{restart_count} --resume-from spin-up"
            for perturbation, argument in enumerate(arguments, 1):
                process = start_member(case, options, argument, perturbation, pause_step * (perturbation - 1))
                if pause_step and perturbation == 2:
                    wait_until(lambda: "paused" in process.error, f"step {pause_step}", 90)
                    process.send_signal(signal.SIGINT)
                results += [process.wait_for_exit(90).result, read_tree(case / "out")]
                if process.status == 0:
                    shutil.move(case / "out", scenario.create_unique_path("archive"))
        return results, process.error

    expected, _ = run_job("reference", [1, 2], [])
    results, error = run_job("arguments", [1, 2], [] if scenario.is_control else [18, 28])
    is_continued = scenario.is_control or f"from the checkpoint at task {SPIN_UP_TASK_COUNT};" not in error
    environment_results, _ = run_job("environment", [1, 1], [] if scenario.is_control else [28])
    actual = results == expected, is_continued, environment_results == expected
    return all(actual), "exact members, a continued one, and exact members with equal arguments", (actual, results)


run_scenario(check_members)
