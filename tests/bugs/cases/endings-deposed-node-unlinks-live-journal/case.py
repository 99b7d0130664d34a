"""Bug: A node with an unconfirmed success removes the link to the journal of the run that the majority continues.

Their recovery uses another journal, which lacks the original of a file that the program has read and rewritten.

Trigger: Each of 5 nodes has its own run directory on the file system of the shared working directory. The coordinator
and the owner of the journal are cut off just before rank 0 exits. The others repeat the run.

Control: The agents of the minority are killed instead of reaching their end.
"""

import os

from harness.network import Network
from harness.processes import Process, kill_all, wait_for_all, wait_for_other_exits, wait_until
from harness.runs import select_error
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT, FINAL_LEVEL = 5, "1150"
OPTIONS = ["--workers", 1, "--checkpoint-interval", 0, "--failure-timeout", 2]


def read_level() -> str:
    return read_text("restart.txt").strip()


def check_level(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")
    gate_path = scenario.create_directory("direct") / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path.parent)
    working_directory = scenario.enter_directory("work")
    (working_directory / "restart.txt").write_text("1000\n")
    network = Network(NODE_COUNT)

    def start_node(node: int) -> Process:
        words: list[object] = [*network.get_command_prefix(node), "env", *[f"EXIT_GATE={gate_path}"] * (node == 0)]
        words += [scenario.reprise, "node", *scenario.get_node_arguments(network.hosts, node)]
        return scenario.start_process([*words, "--run-directory", f"../run-{node}", *OPTIONS, "--", program])

    agents = [start_node(node) for node in range(NODE_COUNT)]
    wait_until(lambda: read_level() == FINAL_LEVEL, "the last step")
    wait_for_other_exits(program, 1.5)
    owner = int(next(working_directory.glob(".reprise-files-*")).resolve().parent.parent.name.removeprefix("run-"))
    minority = sorted({0, owner})
    majority = [node for node in range(NODE_COUNT) if node not in minority]
    network.set_cut(minority, majority)
    if scenario.is_control:
        kill_all([agents[node] for node in minority])
    gate_path.touch()
    minority_statuses = wait_for_all([agents[node] for node in minority])
    statuses = wait_for_all([agents[node] for node in majority])
    return (
        set(statuses) == {0} and read_level() == FINAL_LEVEL,
        f"status 0 on the majority and {FINAL_LEVEL} in restart.txt",
        f"statuses {statuses} (minority {minority_statuses}) and {read_level()}: "
        + select_error(agents[majority[0]].error),
    )


run_scenario(check_level)
