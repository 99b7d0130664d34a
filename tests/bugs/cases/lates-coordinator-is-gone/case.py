"""Bug: A node that returns after the end of the run waits for ever if the coordinator's machine is gone.

Trigger: Of 5 nodes, one is cut off and one is paused while the others finish. The coordinator's machine is then
switched off, and both return.

Control: That machine stays.
"""

import signal

from harness.processes import list_process_tree, run_checked, send_signal
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from late_nodes import GatedMachines


def check_exits(scenario: Scenario) -> Verdict:
    machines = GatedMachines(scenario, 5)
    paused_pids = list_process_tree(machines.agents[3].pid)
    send_signal(paused_pids, signal.SIGSTOP)
    machines.set_cut([4], [0, 1, 2, 3])
    machines.finish_run([0, 1, 2])
    coordinator = machines.read_status(0)["workers"][0]
    if not scenario.is_control:
        machines.set_link_state(coordinator, "down")
        send_signal(map(int, run_checked("ip", "netns", "pids", f"node{coordinator}").split()), signal.SIGKILL)
    machines.set_cut([4], [0, 1, 2, 3], False)
    send_signal(paused_pids, signal.SIGCONT)
    return machines.check_exits([3, 4])


run_scenario(check_exits)
