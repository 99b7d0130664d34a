"""Bug: While standard output is slow, `reprise node` commits no checkpoint, and a successor repeats all lines.

Trigger: Each sync of standard output takes 0.5 s, and the program prints in every step. The
coordinator is killed after its fifth batch of lines. Only its last batch may appear again.

Control: The disk has its normal speed.
"""

import os

from harness.processes import wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    model = scenario.build_program("row_writer.cpp")
    library = scenario.build_program("slow_sync.c", "-shared", "-fPIC", is_linked_with_reprise=False)
    cluster = Cluster(scenario, 3)
    if not scenario.is_control:
        os.environ["LD_PRELOAD"] = library
    cluster.start_nodes(["--checkpoint-interval", 0.5, "--failure-timeout", 120], [model, 1000000])
    batch_ends = [0]
    for _ in range(5):
        wait_until(lambda: len(cluster.read_lines()) > batch_ends[-1], "the next batch")
        batch_ends.append(len(cluster.read_lines()))
    cluster.kill_node(0)
    line_count = len(cluster.read_lines())
    wait_until(lambda: len(cluster.read_lines()) > line_count, "a line of the successor")
    step = int(cluster.read_lines()[line_count].split()[1])
    is_exact = batch_ends[-2] <= step <= line_count
    if is_exact:
        wait_until(lambda: cluster.get_checkpoint_position(1) > line_count, "a checkpoint of the successor")
    return is_exact, f"a successor that starts at a step from {batch_ends[-2]} to {line_count}", f"step {step}"


run_scenario(check_lines)
