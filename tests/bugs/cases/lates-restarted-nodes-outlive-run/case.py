"""Bug: On separate disks, a node whose machine was up at the end of the run waits for an hour when it is started again,
or for ever with an empty disk.

Trigger: Three of 7 nodes are killed, and the others finish. One is then started with the same command, one with
`--resume`, and one with an empty disk.

Control: They have `--rejoin-timeout 1`, and the finished machines run no process.
"""

import shutil
import signal

from harness.processes import send_signal
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from late_nodes import GatedMachines


def check_exits(scenario: Scenario) -> Verdict:
    machines = GatedMachines(scenario, 7)
    machines.kill_nodes([4, 5, 6])
    machines.finish_run([0, 1, 2, 3])
    shutil.rmtree(machines.disks[6] / "run")
    options: list[object] = ["--rejoin-timeout", 1] if scenario.is_control else []
    if scenario.is_control:
        send_signal(map(int, machines.list_processes()), signal.SIGKILL)
    machines.restart_node(5, *options)
    machines.restart_node(4, "--resume", *options)
    machines.restart_node(6, *options)
    return machines.check_exits([4, 5, 6])


run_scenario(check_exits)
