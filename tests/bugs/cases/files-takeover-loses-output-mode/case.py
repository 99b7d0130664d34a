"""Bug: A new rank 0 loses the mode that the program has given an output.

Trigger: separate disks. `main` calls `chmod("day_2.txt", 0600)` on an output; later, rank 0's machine is lost. The
control loses another machine.
"""


from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 4)
    cluster.start_nodes(["--checkpoint-interval", "1"], [scenario.build_program("program.cpp")])
    wait_until(lambda: cluster.get_checkpoint_position() > 40, "a checkpoint after the change of the mode")
    cluster.kill_node(3 if scenario.is_control else 0)
    status = cluster.wait_for_exit()
    path = cluster.get_working_directory(cluster.find_coordinator()) / "day_2.txt"
    mode = f"{path.stat().st_mode & 0o777:o}" if path.exists() else "none"
    return status == 0 and mode == "600", "status 0, mode 600", format_outcome(cluster, status, f"mode {mode}")


run_scenario(check_scenario)
