"""Bug: `reprise collect` releases the copies of a `coordinator` run that 0.4.0 has stopped, so that the loss of rank
0's disk loses its outputs (status 0).

Trigger: separate disks. disks.tar.xz has the disks of a run of ARGUMENTS that version 0.4.0 has stopped at step 12,
without `diagnostics`, `etcd`, `tls` and `pinned-code`. This version collects on the machine of rank 0. That disk is
replaced, and the run is resumed. In the control, this version has started the run.
"""

from harness.branching import Model, interrupt_cluster, replace_disk
from harness.processes import require, run_checked
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict

ARGUMENTS = "steps=20 name=10 file=1"


def check_resume(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    command = model.format_command(ARGUMENTS)
    cluster = Cluster(scenario, 3)
    if scenario.is_control:
        interrupt_cluster(cluster, [], command, 12)
    else:
        run_checked("tar", "xf", scenario.find_source("disks.tar.xz"), "-C", cluster.directory)
    require(cluster.collect_outputs() == 0, "collect failed")
    replace_disk(cluster, 0)
    status = cluster.run_to_end(["--resume", "--accept-changed-program"], ["env", "PAUSE_STEP=0", *command])
    _, expected_files = model.run_reference(ARGUMENTS)
    files = cluster.read_files(cluster.find_coordinator())
    actual = format_outcome(cluster, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0, equal files", actual


run_scenario(check_resume)
