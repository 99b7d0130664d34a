"""Bug: A run that resumes inside load_fields on a new rank 0 loads that machine's old store, with status 0.

Trigger: on separate disks, SIGTERM arrives while load_fields waits for the preceding save_fields, and another machine
has rank 0 after --resume. Every machine has the previous job's state.zarr. The control keeps rank 0's disk.
"""

import shutil
import signal

from harness.processes import require, stop_all
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    scenario.run_sequential([program, 1, 0])
    cluster = Cluster(scenario, 3)
    for index in range(3):
        shutil.copytree("reference/state.zarr", cluster.get_working_directory(index) / "state.zarr")
    command = [program, 2, 3000]
    cluster.start_nodes([], command)
    cluster.wait_for_line("saving")
    statuses = stop_all(list(cluster.agents.values()), signal.SIGTERM)
    require(set(statuses) <= {0, 143}, f"the statuses after SIGTERM are {statuses}")
    if not scenario.is_control and 0 not in statuses:  # On a loaded machine, the run may end before the signal.
        shutil.rmtree(cluster.get_disk(0))
        shutil.copytree("reference/state.zarr", cluster.get_working_directory(0) / "state.zarr")
    status = cluster.run_to_end(["--resume"], command)
    lines = cluster.read_lines()
    return status == 0 and lines == ["saving", "loaded 2"], "status 0, loaded 2", format_outcome(cluster, status, lines)


run_scenario(check_scenario)
