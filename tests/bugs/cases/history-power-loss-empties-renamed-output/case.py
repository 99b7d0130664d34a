"""Bug: A power loss after a successful run empties a task's output that main has read and renamed.

Trigger: `reprise run --nodes 3`, default settings, with the output directory on another file system (ext4) than the
working directory, as with /home and /scratch. A task writes `result.new`,

In the control, the working directory and the run directory are on the output's file system.
"""

import os
from pathlib import Path

from harness.disk_image import DiskImage, crash_machine
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    disk = DiskImage("scratch")
    output_directory = disk.mount_point / "out"
    case = disk.mount_point / "case" if scenario.is_control else Path("case")
    output_directory.mkdir()
    case.mkdir()
    disk.sync_files()
    launcher = scenario.start_process(
        [scenario.reprise, "run", "--nodes", 3, "--", model, output_directory], name="first", cwd=case
    )
    require(launcher.poll(40) == 0, "the run failed")
    require(read_text(output_directory / "result.txt") == "level 0\n", "the run did not write result.txt")
    # Another process's fsync commits the file system's journal, as the kernel does within 5 s.
    with open(disk.mount_point / "unrelated", "w") as file:
        os.fsync(file.fileno())
    crash_machine([launcher], [disk])
    files = {path.name: read_text(path) for path in output_directory.glob("result.*")}
    return files == {"result.txt": "level 0\n"}, "result.txt with 'level 0', since the run has succeeded", str(files)


run_scenario(check_output)
