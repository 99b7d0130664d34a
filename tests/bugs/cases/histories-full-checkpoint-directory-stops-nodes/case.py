"""Bug: Under `reprise node`, a full `--checkpoint-directory` stops a program that prints, with no checkpoint due.

Trigger: The file system of `--checkpoint-directory` fills up after the first checkpoint. The next is due in an hour.

Control: The file system keeps its free space.
"""

import subprocess

from harness.processes import poll_until, run_checked
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT, TIMEOUT_SECONDS = 4000, 80


def check_completion(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), STEP_COUNT, 1]
    mount_point = scenario.create_directory("shared")
    run_checked("mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", mount_point)
    run = Cluster(scenario, 3)
    run.start_nodes(["--checkpoint-interval", 3600, "--checkpoint-directory", mount_point / "checkpoints"], command)
    run.wait_for_line("step 150 ")
    if not scenario.is_control:
        subprocess.run(["dd", "if=/dev/zero", f"of={mount_point}/filler", "bs=4096"], capture_output=True)
    poll_until(lambda: len(run.read_lines()) >= STEP_COUNT or "waiting for nodes" in run.read_log(1), TIMEOUT_SECONDS)
    poll_until(lambda: len(run.read_lines()) >= STEP_COUNT, 10)
    line_count = len(run.read_lines())
    return (
        line_count >= STEP_COUNT,
        f"{STEP_COUNT} lines",
        f"{line_count} lines; logs {[run.read_log(index).splitlines()[-2:] for index in range(2)]}",
    )


run_scenario(check_completion)
