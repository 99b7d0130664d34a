"""Bug: Known bug 1.1: after a jump, other ranks do not find the outputs of the skipped iterations.

Trigger: separate disks, loop state, and the loss of node 3. After the loop, `main` counts its outputs with
`exists`, and tasks read that count from a file. The control has no loop state.
"""


from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 4)
    cluster.start_nodes(
        ["--checkpoint-interval", "1"],
        [scenario.build_program("program.cpp"), "plain" if scenario.is_control else "loop-state"],
    )
    wait_until(lambda: cluster.get_checkpoint_position() > 40, "a checkpoint in the loop")
    cluster.kill_node(3)
    status = cluster.wait_for_exit()
    lines = cluster.read_lines()
    is_refused = not scenario.is_control and status == 1 and "day_" in cluster.read_error()
    expected = "['found 400 files on 4 tiles']"
    outcome = select_outcome(status == 0 and lines == ["found 400 files on 4 tiles"], is_refused)
    return outcome, expected, format_outcome(cluster, status, lines)


run_scenario(check_scenario)
