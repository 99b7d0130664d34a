"""Bug: As ledgers-abandoned-checkpoint-leaves-old-output, with the agents' own etcd, whose record the majority lacks.

Trigger: `reprise node` on 5 machines with a shared output directory. Node 4 starts etcd for the first checkpoint, and
is then cut off together with node 0. Both return, and then the agent of node 3 is killed and started again.

Control: The nodes 0 and 4 are also cut off from each other, so neither saves a record.
"""

import signal
import time

from harness.machines import NetworkMachines
from harness.processes import list_process_tree, send_signal, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT = 5, 100
MINORITY, MAJORITY = [0, 4], [1, 2, 3]


def check_output(scenario: Scenario) -> Verdict:
    output_directory = scenario.create_directory("shared")
    command = [scenario.build_program("model.cpp"), output_directory]
    machines = NetworkMachines(scenario, NODE_COUNT)
    options = ["--workers", 1, "--checkpoint-interval", 0]
    for node in range(NODE_COUNT):
        machines.start_node(node, options, command)

    def read_step() -> int:
        return int(read_text(output_directory / "latest.txt") or 0)

    def find_etcd() -> list[int]:
        return [pid for pid in list_process_tree(machines.agents[4].pid) if read_text(f"/proc/{pid}/comm") == "etcd\n"]

    def have_returned() -> bool:
        return any(set(MINORITY) <= set(machines.read_status(node)["spares"]) for node in MAJORITY)

    etcd_pids = wait_until(find_etcd, "the start of etcd", 90)
    send_signal(etcd_pids, signal.SIGSTOP)  # Extends its start, so that the cut is complete before the commit.
    time.sleep(0.2)
    machines.set_cut([0], [4], scenario.is_control)
    machines.set_cut(MINORITY, MAJORITY)
    send_signal(etcd_pids, signal.SIGCONT)
    wait_until(lambda: read_step() < STEP_COUNT, "the recovery from the beginning")
    machines.set_cut(MINORITY, MAJORITY, False)
    machines.set_cut([0], [4], False)
    wait_until(have_returned, "the return of the minority")
    machines.kill_nodes([3])
    machines.start_node(3, options, command)

    statuses = wait_for_all([machines.agents[node] for node in (0, 1, 2, 4)], 60)
    actual = statuses, "".join(agent.output for agent in machines.agents.values()), read_step()
    expected = [0] * 4, f"counter {STEP_COUNT}\n", STEP_COUNT
    return actual == expected, f"(statuses, output, step in latest.txt) = {expected}", actual


run_scenario(check_output)
