"""Bug: A node that is started again after the end of the run waits for ever.

Trigger: three nodes of `reprise node`. Node 2 is killed, the others finish, and node 2 gets the same command again.
One run has a shared run directory, one a shared `--checkpoint-directory`, and one separate disks and
`--rejoin-timeout 2`. The control starts the node again before the end.
"""

from harness.processes import Process, kill_all, require, wait_for_all, wait_until
from harness.scenario import Scenario, list_loopback_hosts, read_status, run_scenario
from harness.verdict import Verdict

# The run directory of a node, and further options.
LAYOUTS: list[tuple[str, list[object]]] = [
    ("shared", []),
    ("own-{index}", ["--checkpoint-directory", "saved"]),
    ("disk-{index}", ["--rejoin-timeout", 2]),
]


def run_steps(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("stepping_model.cpp"), 400, 0]

    def start_node(layout_index: int, index: int) -> Process:
        run_directory, options = LAYOUTS[layout_index]
        hosts = list_loopback_hosts(3 * layout_index + 3)[-3:]
        arguments = [*scenario.get_node_arguments(hosts, index), "--run-directory", run_directory.format(index=index)]
        return scenario.start_reprise("node", *arguments, *options, "--workers", 1, "--", *program)

    restarted_nodes = []
    for layout_index, (run_directory, _) in enumerate(LAYOUTS):
        nodes = [start_node(layout_index, index) for index in range(3)]
        status_directory = run_directory.format(index=2) + "/node-2"
        wait_until(lambda: read_status(status_directory)["last_acknowledged_position"] > 0, "a checkpoint")
        kill_all([nodes.pop()])
        if scenario.is_control:
            restarted_nodes.append(start_node(layout_index, 2))
        require(wait_for_all(nodes) == [0, 0], "the other nodes did not finish")
        if not scenario.is_control:
            restarted_nodes.append(start_node(layout_index, 2))
    statuses = wait_for_all(restarted_nodes, 20)
    expected = [0 if scenario.is_control else 143] * len(LAYOUTS)
    return statuses == expected, f"the statuses {expected}", statuses


run_scenario(run_steps)
