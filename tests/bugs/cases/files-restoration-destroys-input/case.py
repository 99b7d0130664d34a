"""Bug: A new rank 0 overwrites the run's input with a restored output, and the next recovery stops.

Trigger: separate disks, each with the previous job's `restart.txt`, as the manual prescribes. `main` reads it, and
a task rewrites it every 10 days. Rank 0's machine is lost; after a checkpoint, any other node fails. The control's
first loss is not rank 0.
"""


from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 5, {"restart.txt": "1000\n"})
    cluster.start_nodes(["--checkpoint-interval", "1"], [scenario.build_program("program.cpp")])
    wait_until(lambda: cluster.get_checkpoint_position() > 110, "a checkpoint after the second restart file")
    cluster.kill_node(3 if scenario.is_control else 0)
    position = cluster.get_checkpoint_position(1)
    wait_until(lambda: cluster.get_checkpoint_position(1) > position + 25, "a checkpoint of the second epoch")
    cluster.kill_node(next(index for index in (2, 1) if index != cluster.find_coordinator()))
    status = cluster.wait_for_exit()
    lines = cluster.read_lines()
    return status == 0 and lines == ["total 1600"], "status 0, ['total 1600']", format_outcome(cluster, status, lines)


run_scenario(check_scenario)
