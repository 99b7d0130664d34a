"""Bug: Two runs that append to one history at the same instant mix their records, and both end with status 0.

Trigger: two members of an ensemble have one history by mistake, and write an equal initial record. Then both append
on a slow disk. In the control, the second member starts after the first has ended.
"""

import os
from pathlib import Path

import zarr

from harness.processes import Process, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def start_member(scenario: Scenario, directory: Path, rate: int) -> Process:
    command = [PYTHON, scenario.directory / "model.py", rate, scenario.directory / "gates/open"]
    options = ["--quiet", "--nodes", 1, "--workers", 1, "--run-directory", scenario.directory / f"run-{rate}"]
    member = scenario.start_reprise("run", *options, "--", *command, cwd=directory)
    wait_until(lambda: "started" in member.output or member.status is not None, "the initial record")
    return member


def check_members(scenario: Scenario) -> Verdict:
    gate_path = scenario.create_directory("gates") / "open"
    library = scenario.build_program("slow_store.c", "-shared", "-fPIC", is_linked_with_reprise=False)
    os.environ.update(REPRISE_DIRECT_PATHS=str(gate_path.parent), LD_PRELOAD=library)
    scenario.copy_source("model.py")
    directory = scenario.create_directory("work")
    members = {1: start_member(scenario, directory, 1)}
    if scenario.is_control:
        gate_path.touch()
        members[1].wait_for_exit(60)
    members[10] = start_member(scenario, directory, 10)
    gate_path.touch()
    statuses = {rate: member.wait_for_exit(90).status for rate, member in members.items()}
    levels = zarr.open_consolidated(str(directory / "history.zarr"), mode="r")["level"][:, 0].tolist()
    expected = [[0, rate] for rate, status in statuses.items() if status == 0]
    actual = f"the statuses {list(statuses.values())} and the levels {levels}"
    return expected == [levels], "the records of the only member that succeeds", actual


run_scenario(check_members)
