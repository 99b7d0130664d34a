"""Bug: After `reprise collect` on a stopped `coordinator` run, its outputs do not survive the loss of one disk.

Trigger: on separate disks, a stopped run's delivery is completed with `collect`. Node 0's disk is replaced by an empty
one, and the run is resumed. The control omits `collect`.
"""

from harness.branching import Model, interrupt_cluster, replace_disk
from harness.processes import require
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict

ARGUMENTS = "steps=20 name=10 file=1"


def check_resume(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    _, expected_files = model.run_reference(ARGUMENTS)
    command = model.format_command(ARGUMENTS)
    cluster = Cluster(scenario, 3)
    interrupt_cluster(cluster, [], command, 12)
    require(scenario.is_control or cluster.collect_outputs() == 0, "collect failed")
    replace_disk(cluster, 0)
    status = cluster.run_to_end(["--resume"], ["env", "PAUSE_STEP=0", *command])
    files = cluster.read_files(cluster.find_coordinator())
    actual = f"status {status}, {describe_difference(expected_files, files)}"
    return status == 0 and files == expected_files, "status 0, equal files", actual


run_scenario(check_resume)
