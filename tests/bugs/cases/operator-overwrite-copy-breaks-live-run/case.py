"""Bug: --overwrite in a copy of a case deletes the unpublished outputs of the live original, which then fails.

Trigger: `cp -a` of a case whose run is live, as a template. In the copy, `reprise run --overwrite` starts a new
run. No fault.
"""

import shutil
import subprocess
from pathlib import Path

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = scenario.build_program("snapshots.cpp")
    options = ["run", "--nodes", 2, "--run-directory", "run"]
    live = scenario.start_reprise(*options, "--", program, 16)
    wait_until(lambda: list(Path("out").glob(".reprise-*/*/snapshot-3.txt")), "the task of the third snapshot", 20)
    # The operator copies the case as a template for another one. A file may vanish during the copy.
    other = scenario.directory / "other-case"
    subprocess.call(["cp", "-a", Path.cwd(), other], stderr=subprocess.DEVNULL)
    if scenario.is_control:
        shutil.rmtree(other / "run")
    second = scenario.run_reprise(*options, "--overwrite", "--", program, 1, cwd=other)
    require(second.status == 0, f"the run in the copy failed: {second.describe_result()}")
    live.wait_for_exit(40)
    print(live.error)
    file_count = len(list(Path("out").glob("snapshot-*.txt")))
    return (
        live.status == 0 and file_count == 16,
        "status 0 and 16 files from the live run",
        f"{live.describe_result()} and {file_count} files",
    )


run_scenario(run_steps)
