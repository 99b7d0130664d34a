"""Bug: A power loss destroys inputs that a task has read and main has since overwritten, and the run cannot be
resumed.

Trigger: `reprise run --nodes 3 --placement static`, ext4. In each step, a task on node 2 reads a data file, and
`main` writes the result to the same path. The machine loses power between two

In the control, the processes are killed at the same point, but the disk keeps the unsynced writes.
"""

import os
import time
from pathlib import Path

from harness.disk_image import DiskImage, crash_machine
from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def read_results(directory: Path) -> dict[str, str]:
    return {
        str(path.relative_to(directory)): path.read_text()
        for path in directory.rglob("*.txt")
        if ".reprise-" not in str(path)
    }


def check_resume(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    disk = DiskImage("disk")
    case = disk.mount_point / "case"
    case.mkdir()
    for step in range(150):
        (case / f"level-{step}.txt").write_text(f"{step}\n")
    disk.sync_files()
    command = [scenario.reprise, "run", "--nodes", 3, "--placement", "static", "--run-directory", "../run"]
    launcher = scenario.start_process([*command, "--", model], name="first", cwd=case)
    require(poll_until(lambda: read_status("disk/run")["last_acknowledged_position"] > 0, 30), "no checkpoint")
    time.sleep(0.5)
    # Another process's fsync commits the file system's journal, as the kernel does within 5 s.
    with open(disk.mount_point / "unrelated", "w") as file:
        os.fsync(file.fileno())
    require(launcher.poll() is None, "the run ended before the power loss")
    crash_machine([launcher], [disk], keeps_unsynced_writes=scenario.is_control)
    empty_count = sum(path.stat().st_size == 0 for path in Path("disk/run").glob("file-versions/*/content/*"))
    status = scenario.start_process([*command, "--resume", "--", model], name="resume", cwd=case).poll(40)
    expected, actual = {f"level-{step}.txt": f"{step + 1000}\n" for step in range(150)}, read_results(case)
    different_names = sorted(name for name in expected | actual if expected.get(name) != actual.get(name))
    examples = [f"{name}: {actual.get(name)!r} instead of {expected.get(name)!r}" for name in different_names[:2]]
    return (
        status == 0 and not different_names,
        f"status 0 and the {len(expected)} files of a run without faults",
        (
            f"status {status} and {len(actual)} files, {len(different_names)} of which differ or are missing"
            f" {examples}; {empty_count} kept originals were empty; standard error ends with"
            f" {read_text('resume.stderr').splitlines()[-2:]}"
        ),
    )


run_scenario(check_resume)
