"""Bug: A note of the file layer is dropped on a disk without free inodes, so a recovery cannot know of its event.

Trigger: the disk has no free inode when a task first reads an input.
Without its note, the writer could change that input in place. The run must stop at the note, and resume.
"""

import contextlib
import itertools
import os

from harness.processes import run_checked
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_stop(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    disk = scenario.create_directory("disk")
    run_checked("mount", "-t", "tmpfs", "-o", "size=2g,nr_inodes=2000", "tmpfs", disk)
    run = LocalRun(scenario)
    run.run_directory, run.working_directory = disk / "run", disk / "case"
    (run.working_directory / "data").mkdir(parents=True)
    (run.working_directory / "data/rate.txt").write_text("2\n")
    command = [PYTHON, scenario.copy_source("model.py"), gate]
    options = ["--checkpoint-interval", 0]
    run.start_launcher(options, command)
    run.wait_for_line("waiting")
    with contextlib.suppress(OSError):
        for index in itertools.count() if not scenario.is_control else ():
            (disk / f"filler-{index}").touch()
    gate.touch()
    status = run.wait_for_exit()
    is_stopped = status == 1 and "No space left on device" in run.launcher.error and "rate 2" not in run.read_lines()
    for path in disk.glob("filler-*"):
        path.unlink()
    if is_stopped:
        status = run.run_to_end([*options, "--resume"], command)
    is_right = is_stopped != scenario.is_control and status == 0 and "rate 2" in run.read_lines()
    return is_right, "a stop before the read, and then status 0", format_outcome(run, status, f"stop: {is_stopped}")


run_scenario(check_stop)
