"""Bug: A handover replaces the program's file by an older output of a task.

Trigger: separate disks, default output location. A task writes `settings.txt`, and `main` later overwrites it. A
node that had failed returns, and rejoins in a handover. The control's node does not return.
"""


from harness.processes import ScenarioError, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    _, expected_files = scenario.run_reference([program, "0"])
    cluster = Cluster(scenario, 4)
    options, command = ["--checkpoint-interval", "1"], [program, "50000"]
    cluster.start_nodes(options, command)
    wait_until(lambda: cluster.get_checkpoint_position() > 0, "the first checkpoint")
    cluster.kill_node(3)
    cluster.wait_for_line("step 100")
    if not scenario.is_control:
        cluster.start_node(3, options, command)
    status = cluster.wait_for_exit(60)
    if not scenario.is_control and status == 0 and "rejoins the run" not in cluster.read_log(0):
        raise ScenarioError("the log of node 0 has no handover: " + cluster.read_log(0))
    content = cluster.read_files(0).get("settings.txt")
    expected = expected_files["settings.txt"]
    return (
        status == 0 and content == expected,
        f"settings.txt with {expected}",
        format_outcome(cluster, status, content),
    )


run_scenario(check_scenario)
