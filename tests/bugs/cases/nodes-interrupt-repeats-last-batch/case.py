"""Bug: After SIGINT to `reprise node`, the resume repeats the last batch of lines.

Trigger: Each sync of standard output takes 0.5 s. All nodes get SIGINT as soon as a batch has appeared.

Control: They get SIGTERM.
"""

import os
import signal

from harness.processes import require, run_checked, stop_all, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

OPTIONS = ["--checkpoint-interval", 0.5, "--failure-timeout", 120]


def check_lines(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("row_writer.cpp"), 1000000]
    library = scenario.build_program("slow_sync.c", "-shared", "-fPIC", is_linked_with_reprise=False)
    # The load of the machine's disk must not add to the duration of a sync.
    run_checked("mount", "-t", "tmpfs", "tmpfs", scenario.create_directory("memory"))
    scenario.directory /= "memory"
    cluster = Cluster(scenario, 3)
    os.environ["LD_PRELOAD"] = library
    signal_number = signal.SIGTERM if scenario.is_control else signal.SIGINT
    for options in (OPTIONS, [*OPTIONS, "--resume"]):
        cluster.start_nodes(options, command)
        wait_until(cluster.get_checkpoint_position, "a checkpoint")
        line_count = len(cluster.read_lines())
        wait_until(lambda: len(cluster.read_lines()) > line_count, "the next batch")
        statuses = stop_all(list(cluster.agents.values()), signal_number)
        require(set(statuses) == {128 + signal_number}, f"the statuses are {statuses}: {cluster.read_error()}")
    steps = [int(line.split()[1]) for line in cluster.read_lines()]
    copy = "".join(read_text(cluster.get_node_directory(index) / "stdout") for index in range(3)).splitlines()
    return (
        steps == list(range(len(steps))) and len(copy) == len(steps),
        "each line once, also in the nodes' copies",
        f"{len(steps)} lines up to step {steps[-1]}, {len(set(steps))} distinct, and {len(copy)} in the copies",
    )


run_scenario(check_lines)
