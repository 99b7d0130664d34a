"""Bug: A recovery resumes from a checkpoint that the previous epoch has abandoned, and an output stays outdated.

Only node 0 saves the commit record. The others start again from the beginning, and overwrite the output with earlier
versions. Node 0 returns as a spare and keeps its record, which the next recovery takes for the newest checkpoint. That
skips the tasks that would write the last version. The run ends with status 0.

Trigger: `reprise node` on 3 machines with a shared output directory. Node 0 is cut off from the other nodes while the
site's etcd commits the first checkpoint. It returns, and then the agent of node 2 is killed and started again.

Control: Node 0 is cut off from the site's etcd too, so it saves no record.
"""

import os
import signal
import time

from harness.machines import NetworkMachines
from harness.processes import run_checked, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT = 3, 100
ETCD_HOST = "198.51.100.250"
ETCD_URL = f"http://{ETCD_HOST}:2379"


def check_output(scenario: Scenario) -> Verdict:
    output_directory = scenario.create_directory("shared")
    command = [scenario.build_program("model.cpp"), output_directory]
    limit_path = scenario.directory / "last-step"
    limit_path.touch()
    os.environ["REPRISE_DIRECT_PATHS"] = str(limit_path)
    machines = NetworkMachines(scenario, NODE_COUNT)
    run_checked("ip", "address", "add", f"{ETCD_HOST}/24", "dev", "bridge0")
    etcd = scenario.start_process(["etcd", "--listen-client-urls", ETCD_URL, "--advertise-client-urls", ETCD_URL])
    wait_until(lambda: "ready to serve client requests" in etcd.error, "the start of etcd")
    options = ["--workers", 1, "--checkpoint-interval", 600, "--etcd-endpoints", ETCD_URL]
    for node in range(NODE_COUNT):
        machines.start_node(node, options, command)

    def read_step() -> int:
        return int(read_text(output_directory / "latest.txt") or 0)

    def advance_to_step(step: int) -> None:
        limit_path.write_text(str(step))
        wait_until(lambda: read_step() == step, f"step {step}")

    advance_to_step(STEP_COUNT - 1)
    etcd.send_signal(signal.SIGSTOP)  # Extends the commit, so that the cut is inside it.
    advance_to_step(STEP_COUNT)
    limit_path.write_text(str(STEP_COUNT // 2))
    time.sleep(1.5)
    if scenario.is_control:
        machines.set_link_state(0, "down")
    machines.set_cut([0], [1, 2])
    etcd.send_signal(signal.SIGCONT)
    # The others may also take the record from etcd, and then finish without node 0.
    wait_until(lambda: read_step() == STEP_COUNT // 2 or machines.agents[1].poll() is not None, "the recovery")
    if machines.agents[1].poll() is None:
        machines.set_link_state(0, "up")
        machines.set_cut([0], [1, 2], False)
        wait_until(lambda: any(0 in machines.read_status(node)["spares"] for node in (1, 2)), "the return of node 0")
        machines.kill_nodes([2])
        machines.start_node(2, options, command)
    limit_path.write_text(str(STEP_COUNT))

    statuses = wait_for_all([machines.agents[1], machines.agents[2]], 60)
    output = "".join(agent.output for agent in machines.agents.values())
    actual = statuses, output, read_step()
    expected = [0, 0], f"counter {STEP_COUNT}\n", STEP_COUNT
    return actual == expected, f"(statuses, output, step in latest.txt) = {expected}", actual


run_scenario(check_output)
