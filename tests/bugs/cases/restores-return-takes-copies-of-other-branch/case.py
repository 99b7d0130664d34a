"""Bug: On separate disks, a return to a later checkpoint ends with the other branch's outputs (wrong files, status 0).

Trigger: no fault. A run reaches step 27. A branch with another forcing runs from step 10 and is stopped after step 17.
The first run is resumed from step 25. The control has a shared working directory.
"""

import signal

from harness.branching import Model
from harness.processes import wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def interrupt_cluster(cluster: Cluster, options: list[str], command: list[object], pause_step: int) -> None:
    """Starts all nodes, and sends SIGINT once the program has completed `pause_step`."""
    cluster.start_nodes(options, ["env", f"PAUSE_STEP={pause_step}", *command])
    wait_until(lambda: any("paused" in agent.error for agent in cluster.agents.values()), f"step {pause_step}")
    for agent in cluster.agents.values():
        agent.send_signal(signal.SIGINT)
    cluster.wait_for_exit()


def check_return(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    first, second = "steps=30 fork=10 name=5 file=1 forcing=1", "steps=30 fork=10 name=5 file=1 forcing=2"
    _, expected_files = model.run_reference(first)
    cluster = Cluster(scenario, 3, is_working_directory_shared=scenario.is_control, is_one_device=True)
    interrupt_cluster(cluster, [], model.format_command(first), 27)
    interrupt_cluster(cluster, ["--resume-from", "step-10"], model.format_command(second), 17)
    command = ["env", "PAUSE_STEP=0", *model.format_command(first)]
    status = cluster.run_to_end(["--resume-from", "step-25-forcing-1"], command)
    files = cluster.read_files(cluster.find_coordinator())
    actual = f"status {status}, {describe_difference(expected_files, files)}"
    return status == 0 and files == expected_files, "status 0, equal files", actual


run_scenario(check_return)
