"""Bug: After rank 0 has moved, the set-up of the next recovery lists the run's own outputs.

Trigger: separate disks and loop state. The set-up refuses an output directory that is not empty. Rank 0's machine
is lost; after a checkpoint, another node fails. The control's first loss is not rank 0.
"""


from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    cluster = Cluster(scenario, 5)
    cluster.start_nodes(["--checkpoint-interval", "1"], [program, "40000"])
    wait_until(lambda: cluster.get_checkpoint_position() > 40, "a checkpoint in the loop")
    cluster.kill_node(3 if scenario.is_control else 0)
    position = cluster.get_checkpoint_position(1)
    wait_until(lambda: cluster.get_checkpoint_position(1) > position + 25, "a checkpoint of the second epoch")
    cluster.kill_node(next(index for index in (2, 1) if index != cluster.find_coordinator()))
    status = cluster.wait_for_exit()
    lines = cluster.read_lines()
    return status == 0 and lines == ["total 500"], "status 0, ['total 500']", format_outcome(cluster, status, lines)


run_scenario(check_scenario)
