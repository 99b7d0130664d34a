"""Bug: A node whose large packets are lost blames its healthy peers one after another, which costs a restart for each.

Trigger: `reprise node` on 5 machines, default settings. The other machines drop the packets above 1,400 bytes that come
from node 1, so only that node sees unanswered retransmissions.

The control drops all of its packets.
"""

from harness.machines import NetworkMachines
from harness.processes import poll_until, require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, FAULTY_NODE, TIMEOUT_SECONDS = 5, 1, 90
MAX_EPOCH = 4  # Two restarts and a handover.


def check_recovery(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("large_frame_model.cpp", output="model"), "1000000"]
    machines = NetworkMachines(scenario, NODE_COUNT)
    healthy_nodes = [node for node in range(NODE_COUNT) if node != FAULTY_NODE]
    for node in range(NODE_COUNT):
        machines.start_node(node, [], command)
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 30), "no checkpoint")
    rule = f"ip saddr {machines.hosts[FAULTY_NODE]} meta length > {0 if scenario.is_control else 1400} drop"
    table = f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{rule};\n}}\n}}\n"
    for node in healthy_nodes:
        run_checked(*machines.get_command_prefix(node), "nft", "-f", "-", input_text=table)
    position = machines.get_acknowledged_position()

    def has_recovered() -> bool:
        status = machines.read_status(0)
        return sorted(status["workers"]) == healthy_nodes and status["last_acknowledged_position"] > position

    is_recovered = poll_until(has_recovered, TIMEOUT_SECONDS, 0.2)
    status = machines.read_status(0)
    return (
        is_recovered and status["epoch"] <= MAX_EPOCH,
        f"a checkpoint of the nodes {healthy_nodes} within {TIMEOUT_SECONDS} s, by epoch {MAX_EPOCH}",
        f"epoch {status['epoch']} on the nodes {status['workers']}; message {status['message'][:100]!r}",
    )


run_scenario(check_recovery)
