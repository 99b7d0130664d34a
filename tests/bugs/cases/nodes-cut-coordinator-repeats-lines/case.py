"""Bug: If a coordinator is cut off while it prints, its successor repeats more than its last batch of lines.

Trigger: Each sync of standard output takes 0.5 s, and the cut falls into one of them.

Control: The disk has its normal speed.
"""

import os

from harness.processes import wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

STEP_COUNT = 500


def check_lines(scenario: Scenario) -> Verdict:
    model = scenario.build_program("row_writer.cpp")
    library = scenario.build_program("slow_sync.c", "-shared", "-fPIC", is_linked_with_reprise=False)
    cluster = Cluster(scenario, 3)
    if not scenario.is_control:
        os.environ["LD_PRELOAD"] = library
    cluster.start_nodes(["--checkpoint-interval", 0.5], [model, STEP_COUNT])
    batch_ends = [0]

    def count_batches() -> int:
        """A batch is in the coordinator's copy before it is printed."""
        text = read_text(cluster.get_node_directory(0) / "stdout")
        if text.endswith("\n") and text.count("\n") > batch_ends[-1]:
            batch_ends.append(text.count("\n"))
        return len(batch_ends) - 1

    wait_until(lambda: count_batches() and len(cluster.read_lines()) >= 100, "100 lines")
    cluster.network.set_cut([0], [1, 2])
    wait_until(lambda: count_batches() and cluster.query_status(1)["epoch"] > 1, "the successor")
    del cluster.agents[0]  # It keeps waiting for the others.
    status = cluster.wait_for_exit(120)
    steps = [int(line.split()[1]) for line in cluster.read_lines()]
    batch_start, batch_end = batch_ends[-2:]
    first_step = batch_end - (len(steps) - STEP_COUNT)
    is_exact = batch_start <= first_step <= batch_end and steps == [*range(batch_end), *range(first_step, STEP_COUNT)]
    return (
        status == 0 and is_exact,
        f"status 0 and {STEP_COUNT} lines in order, of which only those from {batch_start} to {batch_end} may repeat",
        f"status {status}, {STEP_COUNT - len(set(steps))} lost and {len(steps) - len(set(steps))} repeated lines",
    )


run_scenario(check_lines)
