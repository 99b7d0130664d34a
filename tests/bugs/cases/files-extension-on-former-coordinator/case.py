"""Bug: In an extended run, a former coordinator loads its own outdated store.

Trigger: separate disks. Node 0 is lost after day 10, and the run finishes elsewhere with the store of day 90. It is
extended with `--resume`, loses the machine of rank 0, and node 0 gets rank 0. The program then loads the store. The
control has no second fault.
"""


from harness.processes import ScenarioError, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    cluster = Cluster(scenario, 4)
    options = ["--checkpoint-interval", "1"]
    cluster.start_nodes(options, [program, "100"])
    wait_until(lambda: cluster.get_checkpoint_position() > 45, "a checkpoint after the first save")
    cluster.kill_node(0)
    if (status := cluster.wait_for_exit()) != 0:
        raise ScenarioError("the first run gave " + format_outcome(cluster, status, ""))
    position = cluster.get_checkpoint_position(1)
    cluster.start_nodes([*options, "--resume"], [program, "200"])
    wait_until(lambda: cluster.get_checkpoint_position(1) > position, "a checkpoint of the extended run")
    if not scenario.is_control:
        cluster.kill_node(cluster.find_coordinator())
    status = cluster.wait_for_exit()
    lines = cluster.read_lines()
    logs = "".join(
        read_text(cluster.get_node_directory(index) / "program.log") + cluster.read_log(index) for index in range(4)
    )
    is_refused = not scenario.is_control and status == 1 and "restart.zarr" in logs
    expected = "['rolled back to level 90']"
    return (
        select_outcome(status == 0 and lines == ["rolled back to level 90"], is_refused),
        expected,
        format_outcome(cluster, status, lines),
    )


run_scenario(check_scenario)
