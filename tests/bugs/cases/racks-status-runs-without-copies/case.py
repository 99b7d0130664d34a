"""Bug: The status says `running` while the run waits for a checkpoint file of which every copy is gone.

Trigger: Of 7 machines, the three that hold the copies of node 1 are lost at once. One of them then returns.

Control: Only two of them are lost.
"""

from harness.machines import NetworkMachines
from harness.processes import poll_until, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, SURVIVORS, HOLDERS = 7, [0, 2, 4, 6], [1, 3, 5]
OPTIONS = ["--workers", 1, "--checkpoint-interval", 0]


def check_status(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp"), 1000000, 0]
    machines = NetworkMachines(scenario, NODE_COUNT)

    def have_survivors_status(state: str, text: str) -> bool:
        statuses = [machines.read_status(node) for node in SURVIVORS]
        return all(entry["epoch"] > 1 and entry["state"] == state and text in entry["message"] for entry in statuses)

    for node in range(NODE_COUNT):
        machines.start_node(node, OPTIONS, command)
    wait_until(machines.get_acknowledged_position, "a checkpoint", 90)
    machines.kill_nodes(HOLDERS[1:] if scenario.is_control else HOLDERS)
    if not scenario.is_control:
        if not poll_until(lambda: have_survivors_status("recovering", "intact copy of checkpoint file"), 30):
            return False, "`recovering`, and the missing file", machines.read_status(0)
        machines.start_node(HOLDERS[0], OPTIONS, command)
    return bool(poll_until(lambda: have_survivors_status("running", ""), 30)), "`running`", machines.read_status(0)


run_scenario(check_status)
