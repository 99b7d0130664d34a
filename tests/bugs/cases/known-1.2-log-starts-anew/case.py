"""Bug: Known bug 1.2: a log that only the lost machine had starts anew.

Trigger: separate disks. Only node 0 has `jobs.log`, to which `main` appends at its end. Node 0 is lost before that.
The run must stop, since the rows are on no other disk. In the control, every machine has the log.
"""


from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    old_files = {"jobs.log": "job 1 is done\n"}
    cluster = Cluster(scenario, 4, old_files if scenario.is_control else None)
    write_tree(cluster.get_working_directory(0), old_files)
    cluster.start_nodes(["--checkpoint-interval", "1"], [scenario.build_program("program.cpp")])
    wait_until(lambda: cluster.get_checkpoint_position() > 0, "the first checkpoint")
    cluster.kill_node(0)
    status = cluster.wait_for_exit()
    content = cluster.read_files(cluster.find_coordinator()).get("jobs.log")
    expected = b"job 1 is done\njob 2 is done\n"
    errors = "".join(agent.error for agent in cluster.agents.values())
    is_refused = status == 1 and "the program may continue jobs.log" in errors and content is None
    is_right = (status, content) == (0, expected) if scenario.is_control else is_refused
    return is_right, "a stop that names jobs.log", format_outcome(cluster, status, content)


run_scenario(check_scenario)
