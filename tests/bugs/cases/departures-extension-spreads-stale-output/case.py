"""Bug: An extension replaces the only correct version of an output by an old one, and ends with status 0 (O1, O6, K5).

Trigger: On separate disks, rank 0 moves from machine 0 to machine 1, and the run succeeds. Machine 0 keeps an old
month-0.txt. The extension starts while machine 1 is off. That returns, and gets rank 0 through a drain of the others.
In the control, machine 1 is present at the start of the extension.
Cause: OutputReplicator::read_version() takes whatever rank 0 has at the path for the content of a released version,
although the version's delivery mark is that of another disk. The next rank 0 restores those copies over its own file.
"""

from growing_cluster import GrowingCluster
from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 3, 3)
    program = scenario.build_program("monthly_model.cpp")
    cluster.command = [program, 400]
    cluster.start_machines(range(3))
    wait_until((cluster.get_working_directory(0) / "month-0.txt").exists, "the first output")
    cluster.wait_for_checkpoints(0, 2)
    cluster.kill_machines([0])
    cluster.wait_for_checkpoints(1, 2)
    cluster.start_machines([0])
    cluster.wait_for_voter(0)
    cluster.wait_for_checkpoints(1, 2)
    require(cluster.finish_run() == 0, f"the first invocation failed: {cluster.read_error()}")
    owner = cluster.find_coordinator()
    other = 3 - owner
    expected_content = cluster.read_files(owner)["month-0.txt"]
    require(owner != 0 and expected_content.startswith(b"step 380 "), f"node {owner} has {expected_content!r}")

    cluster.gate_path.unlink()
    cluster.command = [program, 4000]
    cluster.agents.clear()
    cluster.start_machines(range(3) if scenario.is_control else [0, other], "--resume", "--startup-timeout", 5)
    cluster.wait_for_checkpoints(0, 4)
    if not scenario.is_control:
        cluster.start_machines([owner], "--resume")
        cluster.wait_for_voter(owner)
    drain = cluster.start_client(owner, "drain", 0, other).wait_for_exit()
    require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    cluster.gate_path.touch()
    status = cluster.agents[owner].wait_for_exit(60).status
    content = cluster.read_files(owner).get("month-0.txt")
    return (status, content) == (0, expected_content), (0, expected_content), (status, content)


run_scenario(check_output)
