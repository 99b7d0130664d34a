"""Bug: A machine that is without power at the end of a run starts its agent again, which then waits for an hour.

Trigger: `reprise node` on 3 machines with separate disks. Machine 2 loses power, the others finish, and it boots.

Control: It starts with `--rejoin-timeout 1`.
"""

from harness.machines import NetworkMachines
from harness.processes import poll_until, require, run_checked, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--workers", 1, "--checkpoint-interval", 0, "--failure-timeout", 2]


def check_exit(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp"), 600, 0]
    machines = NetworkMachines(scenario, 3)
    for node in range(3):
        machines.start_node(node, OPTIONS, command)
    wait_until(lambda: machines.read_status(2)["last_acknowledged_position"], "a checkpoint")
    machines.set_cut([2], [0, 1])
    machines.kill_nodes([2])
    require(wait_for_all([machines.agents[0], machines.agents[1]], 60) == [0, 0], "the run has not finished")
    machines.start_node(2, [*OPTIONS, "--rejoin-timeout", 1] if scenario.is_control else OPTIONS, command)
    wait_until(lambda: run_checked(*machines.get_command_prefix(2), "ss", "-Hltn"), "the restarted agent")
    machines.set_cut([2], [0, 1], False)
    status = machines.agents[2].poll(30)
    has_ended = poll_until(lambda: not run_checked("ip", "netns", "pids", "node0"), 30)
    return (status, bool(has_ended)) == (143, True), "status 143, and no process left", (status, has_ended)


run_scenario(check_exit)
