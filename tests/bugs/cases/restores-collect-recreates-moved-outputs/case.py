"""Bug: `reprise collect` recreates delivered outputs that the user has moved away.

Trigger: on separate disks, a `coordinator` run is stopped, the user moves its first output to an archive, and runs
`collect`. The control completes the delivery with `--resume` instead.
"""

import signal

from harness.branching import Model
from harness.processes import wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ARGUMENTS = "steps=40 name=10 file=1"


def interrupt_cluster(cluster: Cluster, options: list[str], command: list[object], pause_step: int) -> None:
    """Starts all nodes, and sends SIGINT once the program has completed `pause_step`."""
    cluster.start_nodes(options, ["env", f"PAUSE_STEP={pause_step}", *command])
    wait_until(lambda: any("paused" in agent.error for agent in cluster.agents.values()), f"step {pause_step}")
    for agent in cluster.agents.values():
        agent.send_signal(signal.SIGINT)
    cluster.wait_for_exit()


def check_collect(scenario: Scenario) -> Verdict:
    command = Model(scenario).format_command(ARGUMENTS)
    cluster = Cluster(scenario, 3)
    interrupt_cluster(cluster, [], command, 32)
    path = cluster.get_working_directory(0) / "out/step-1.txt"
    path.rename(scenario.directory / "archived.txt")
    if scenario.is_control:
        status = cluster.run_to_end(["--resume"], ["env", "PAUSE_STEP=0", *command])
    else:
        status = cluster.collect_outputs()
    actual = f"status {status}, and the file {'exists' if path.exists() else 'is absent'}"
    return status == 0 and not path.exists(), "status 0, and the file is absent", actual


run_scenario(check_collect)
