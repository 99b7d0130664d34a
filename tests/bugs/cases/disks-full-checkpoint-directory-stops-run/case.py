"""Bug: A full `--checkpoint-directory` ends the epoch after 10 s, and the run does not continue without space.

Trigger: The file system of `--checkpoint-directory` fills up after the first checkpoint. The next is due in an hour.

Control: The file system keeps its free space.
"""

import subprocess

from harness.processes import run_checked
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

STEP_COUNT, TIMEOUT_SECONDS = 4000, 80


def check_completion(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), STEP_COUNT, 1]
    mount_point = scenario.create_directory("shared")
    run_checked("mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", mount_point)
    run = LocalRun(scenario)
    options = ["--nodes", 2, "--checkpoint-interval", 3600, "--checkpoint-directory", mount_point / "checkpoints"]
    run.start_launcher(options, command)
    run.wait_for_line("step 150 ")
    if not scenario.is_control:
        subprocess.run(["dd", "if=/dev/zero", f"of={mount_point}/filler", "bs=4096"], capture_output=True)
    status = run.wait_for_exit(TIMEOUT_SECONDS)
    line_count = len(run.read_lines())
    log = read_text(run.run_directory / "reprise.log").splitlines()
    return (
        status == 0 and line_count == STEP_COUNT + 1,
        f"status 0 and {STEP_COUNT + 1} lines within {TIMEOUT_SECONDS} s",
        f"status {status} and {line_count} lines; log {log[-4:]}",
    )


run_scenario(check_completion)
