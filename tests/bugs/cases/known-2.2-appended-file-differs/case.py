"""Bug: Known bug 2.2: a continued log that differs between machines stops a takeover.

Trigger: separate disks. Only node 0 has the `model.log` of the previous job, to which `main` appends. Node 0 is
lost. In the control, every machine has the log.
"""


from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, write_tree
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    old_files = {"model.log": "the previous job's rows\n"}
    _, expected_files = scenario.run_reference([program, "0"], old_files)
    cluster = Cluster(scenario, 4, old_files if scenario.is_control else None)
    write_tree(cluster.get_working_directory(0), old_files)
    cluster.start_nodes(["--checkpoint-interval", "1"], [program, "40000"])
    wait_until(lambda: cluster.get_checkpoint_position() > 0, "the first checkpoint")
    cluster.kill_node(0)
    status = cluster.wait_for_exit()
    files = cluster.read_files(cluster.find_coordinator()) if status == 0 else {}
    got = format_outcome(cluster, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0, the model.log of a plain run on the new rank 0", got


run_scenario(check_scenario)
