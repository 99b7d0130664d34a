"""Bug: The success of a short `coordinator` branch releases the outputs of a later kept checkpoint that rank 0 does not
have. After the return to that checkpoint, they are missing (status 0).

Trigger: separate disks. A run is stopped at step 32, and rank 0's disk is replaced. `--resume-from step-10` ends after
step 15, and is collected. `--resume-from step-30` ends after step 35. The control omits the short branch.
"""

from harness.branching import Model, interrupt_cluster, replace_disk
from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict

ARGUMENTS = "name=10 file=1"


def check_return(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    _, expected_files = model.run_reference(f"{ARGUMENTS} steps=35")
    cluster = Cluster(scenario, 3)

    def finish_branch(name: str, step_count: int) -> int | None:
        command = model.format_command(f"{ARGUMENTS} steps={step_count}")
        return cluster.run_to_end(["--resume-from", name], ["env", "PAUSE_STEP=0", *command])

    interrupt_cluster(cluster, [], model.format_command(f"{ARGUMENTS} steps=35"), 32)
    replace_disk(cluster, 0)
    if not scenario.is_control:
        require(finish_branch("step-10", 15) == 0, f"the short branch failed: {cluster.read_error()}")
        require(cluster.collect_outputs() == 0, "collect failed")
    status = finish_branch("step-30", 35)
    files = cluster.read_files(cluster.find_coordinator())
    copy_count = len(list(cluster.directory.glob("disk-*/run/node-*/*/output-*")))
    actual = format_outcome(cluster, status, f"{describe_difference(expected_files, files)}, {copy_count} copies")
    return (status, files, copy_count) == (0, expected_files, 0), "status 0, equal files, 0 copies", actual


run_scenario(check_return)
