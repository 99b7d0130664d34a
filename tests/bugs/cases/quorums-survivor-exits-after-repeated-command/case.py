"""Bug: A paused node exits with status 143 although the others have repeated its command, which had not ended.

Trigger: The command has --resume --accept-changed-program. While node 6 of 7 is paused, the others crash and repeat it.

Control: The command has only --resume.
"""

import signal

from harness.machines import NetworkMachines
from harness.processes import list_process_tree, poll_until, send_signal, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT = 7
OPTIONS = ["--workers", 1, "--checkpoint-interval", 0.5]


def check_return(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("step_printing_model.cpp"), 5000]
    machines = NetworkMachines(scenario, NODE_COUNT)
    *crashed_nodes, survivor = all_nodes = list(range(NODE_COUNT))
    resume_options = ["--resume"] if scenario.is_control else ["--resume", "--accept-changed-program"]

    def run_until_checkpoint(nodes: list[int], options: list[str]) -> None:
        position = machines.get_acknowledged_position()
        for node in nodes:
            machines.start_node(node, [*OPTIONS, *options], command)
        wait_until(lambda: machines.get_acknowledged_position() > position + 100, "further checkpoints")

    run_until_checkpoint(all_nodes, [])
    machines.kill_nodes(all_nodes)
    run_until_checkpoint(all_nodes, resume_options)
    agent = machines.agents[survivor]
    paused_pids = list_process_tree(agent.pid)
    send_signal(paused_pids, signal.SIGSTOP)
    machines.kill_nodes(crashed_nodes)
    run_until_checkpoint(crashed_nodes, resume_options)
    wait_until(lambda: machines.read_status(0)["workers"] == crashed_nodes, "an epoch without node 6")
    send_signal(paused_pids, signal.SIGCONT)
    poll_until(lambda: agent.poll() is not None or survivor in machines.read_status(0)["workers"], 20)
    has_joined = survivor in machines.read_status(0)["workers"]
    return has_joined, "node 6 active again", f"exit status {agent.poll()}, {agent.error.splitlines()[-1:]}"


run_scenario(check_return)
