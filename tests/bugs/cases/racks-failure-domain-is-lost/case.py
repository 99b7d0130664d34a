"""Bug: A failure domain whose machines are spread over the host list holds every copy of some tiles.

Trigger: The machines 0, 3 and 6 of 9 are one domain, and are lost at once. Node 0 gets its domain from
--failure-domain, node 3 from Slurm's topology, and the others from the host file.

Control: Only machine 6 is lost.
"""

from harness.machines import NetworkMachines, mount_disk
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT, DOMAINS = 9, 1500, ["east", "north", "west"]
TOPOLOGY = ["SLURM_TOPOLOGY_ADDR=core.east.host3.site", "SLURM_TOPOLOGY_ADDR_PATTERN=switch.switch.node"]


def check_recovery(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp"), STEP_COUNT, 0]
    reference = scenario.start_process(command, name="reference")
    machines = NetworkMachines(scenario, NODE_COUNT)
    labels = ["" if node in (0, 3) else f"domain={DOMAINS[node % 3]}" for node in range(NODE_COUNT)]
    host_file = scenario.directory / "host-file"
    host_file.write_text("".join(f"{host} slots=1 {label}\n" for host, label in zip(machines.hosts, labels)))
    for node in range(NODE_COUNT):
        arguments = scenario.get_node_arguments(machines.hosts, node)
        hosts_index = arguments.index("--hosts")
        arguments[hosts_index:hosts_index + 2] = ["--hostfile", host_file]
        words: list[object] = [*machines.get_command_prefix(node), "env", *(TOPOLOGY if node == 3 else [])]
        words += [*mount_disk(machines.disks[node], machines.mount_point, machines.mount_point), scenario.reprise]
        words += ["node", *arguments, "--run-directory", "run", "--workers", 1, "--checkpoint-interval", 0]
        words += ["--failure-domain", "east"] if node == 0 else []
        machines.agents[node] = scenario.start_process([*words, "--", *command], name=f"node-{node}")
    losses = wait_until(lambda: machines.read_status(1).get("survivable_losses"), "a checkpoint", 90)
    wait_until(lambda: len(machines.read_status(1)["etcd_nodes"]) == 3, "three members of etcd")
    etcd_domains = sorted(DOMAINS[node % 3] for node in machines.read_status(1)["etcd_nodes"])
    lost_nodes = [6] if scenario.is_control else [0, 3, 6]
    machines.kill_nodes(lost_nodes)
    statuses = wait_for_all([agent for node, agent in machines.agents.items() if node not in lost_nodes], 40)
    output = "".join(agent.output for agent in machines.agents.values())
    reference.wait_for_exit()
    actual = (losses, etcd_domains, set(statuses), machines.read_status(1)["epoch"] > 1, output)
    expected_losses = {"machine_count": 2, "adjacent_machine_count": 2, "failure_domains": DOMAINS}
    expected = (expected_losses, DOMAINS, {0}, True, reference.output)
    return actual == expected, expected, actual


run_scenario(check_recovery)
