"""Bug: After a power loss, a listing shows files from after the checkpoint (wrong files, status 0).

Trigger: `reprise run --nodes 3`, default settings. `main` lists a directory and creates files in it with
`std::ofstream` (it numbers its reports by their count).

In the control, the processes are killed at the same point, but the disk keeps the unsynced writes.
"""

import subprocess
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
    Path("reference").mkdir()
    reference = subprocess.Popen([model], cwd="reference", stdout=subprocess.DEVNULL)
    disk = DiskImage("disk")
    case = disk.mount_point / "case"
    case.mkdir()
    disk.sync_files()
    command = [scenario.reprise, "run", "--nodes", 3, "--run-directory", "../run"]
    launcher = scenario.start_process([*command, "--", model], name="first", cwd=case)
    require(poll_until(lambda: read_status("disk/run")["last_acknowledged_position"] > 0, 30), "no checkpoint")
    time.sleep(0.5)
    require(launcher.poll() is None, "the run ended before the power loss")
    crash_machine([launcher], [disk], keeps_unsynced_writes=scenario.is_control)
    status = scenario.start_process([*command, "--resume", "--", model], name="resume", cwd=case).poll(40)
    require(reference.wait() == 0, "the reference run failed")
    expected, actual = read_results(Path("reference")), read_results(case)
    different_names = sorted(name for name in expected | actual if expected.get(name) != actual.get(name))
    examples = [f"{name}: {actual.get(name)!r} instead of {expected.get(name)!r}" for name in different_names[:2]]
    return (
        status == 0 and not different_names,
        f"status 0 and the {len(expected)} files of a run without faults",
        (
            f"status {status} and {len(actual)} files, {len(different_names)} of which differ or are missing"
            f" {examples}; standard error ends with {read_text('resume.stderr').splitlines()[-2:]}"
        ),
    )


run_scenario(check_resume)
