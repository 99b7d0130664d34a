"""Bug: If machines have joined a run that began with --resume-from, a reboot of the listed ones takes the run back to
that checkpoint. The acknowledged checkpoints since then are abandoned, although the joined machines have kept running.
If a joined machine has a follower, the run instead ends with status 1, and claims that the program has changed.

Promises: B3, K3, M8.

Trigger: Three machines run with --resume-from spin-up. Two more join without that option, which is not refused. The
three reboot and repeat their commands.

Cause: find_new_resume_name() takes the option for a new command unless a running agent has it on its own command line.
It ignores RunHistory::resume_name.

Control: The joining machines have the option too.
"""

import json

from growing_cluster import GrowingCluster
from harness.processes import poll_until, require, stop_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

BRANCH_OPTIONS = ["--resume-from", "spin-up"]


def check_recovery(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 3, 5)
    cluster.command = [scenario.build_program("named_model.cpp")]
    cluster.start_machines([0, 1, 2])
    cluster.wait_for_checkpoints(0, 3)
    require(set(stop_all(list(cluster.agents.values()))) == {143}, "the first command did not stop")
    cluster.start_machines([0, 1, 2], *BRANCH_OPTIONS)
    wait_until(lambda: cluster.get_checkpoint_position(0) > 150, "a checkpoint of the branch")
    cluster.join_machines([3, 4], *(BRANCH_OPTIONS if scenario.is_control else []))
    cluster.wait_for_checkpoints(3, 2)
    acknowledged_position = cluster.get_checkpoint_position(3)
    cluster.kill_machines([0, 1, 2])
    epoch = cluster.query_status(3)["epoch"]
    cluster.start_machines([0, 1, 2], *BRANCH_OPTIONS, "--report", scenario.directory / "report.json")
    poll_until(lambda: cluster.query_status(0)["epoch"] > epoch, 20)
    cluster.has_new_checkpoint(0, 3)
    status = cluster.finish_run()
    recoveries = json.loads((scenario.directory / "report.json").read_text())["recoveries"]
    positions = [recovery["resumed_position"] for recovery in recoveries]
    return (
        status == 0 and positions[-1] >= acknowledged_position,
        f"status 0 and a recovery at task {acknowledged_position} or later",
        f"status {status} and a recovery at task {positions[-1]}",
    )


run_scenario(check_recovery)
