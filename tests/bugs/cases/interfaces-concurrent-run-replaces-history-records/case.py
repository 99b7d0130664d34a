"""Bug: A run replaces and removes the history records that another run has appended meanwhile. Both end with status 0.

Promise: H6 (another run's records that differ stop the run), H3.
Trigger: two members of an ensemble have their own run directories, but by mistake one history. Both write the equal
initial record. The first then writes 5 more and succeeds. The second replaces 3 of them and removes the others.
Cause: `protected_time` is read once, at the run's first record (src/output/history_publisher.cpp, accept_record), and
every later record of the store counts as the run's own (src/history/history_store.cpp, append_records).
Control: the second member starts after the first has ended, and stops as documented.
"""

import os
from pathlib import Path

import zarr
from harness.processes import Process, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNTS = {1: 5, 10: 3}


def start_member(scenario: Scenario, directory: Path, rate: int) -> Process:
    command = [PYTHON, scenario.directory / "model.py", rate, STEP_COUNTS[rate], scenario.directory / f"gates/{rate}"]
    options = ["--quiet", "--nodes", 2, "--workers", 1, "--run-directory", scenario.directory / f"run-{rate}"]
    member = scenario.start_reprise("run", *options, "--", *command, cwd=directory)
    wait_until(lambda: "started" in member.output or member.status is not None, "the initial record")
    return member


def finish_member(scenario: Scenario, member: Process, rate: int) -> int | None:
    (scenario.directory / f"gates/{rate}").touch()
    return member.wait_for_exit(40).status


def check_members(scenario: Scenario) -> Verdict:
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.create_directory("gates"))
    scenario.copy_source("model.py")
    directory = scenario.create_directory("work")
    first = start_member(scenario, directory, 1)
    if scenario.is_control:
        finish_member(scenario, first, 1)
    second = start_member(scenario, directory, 10)
    statuses = {1: finish_member(scenario, first, 1), 10: finish_member(scenario, second, 10)}
    levels = zarr.open_consolidated(str(directory / "history.zarr"), mode="r")["level"][:, 0].tolist()
    expected = [[rate * step for step in range(STEP_COUNTS[rate] + 1)] for rate in statuses if statuses[rate] == 0]
    actual = f"the statuses {list(statuses.values())} and the levels {levels}"
    return expected == [levels], "the records of the only member that succeeds", actual


run_scenario(check_members)
