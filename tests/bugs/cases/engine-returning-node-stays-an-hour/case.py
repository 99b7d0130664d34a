"""Bug: Promises: F26 (a node that returns after the end exits with status 143 after 10 s of refused connections).

Trigger: `reprise node` on 3 machines with separate disks, default settings. Node 2 is cut off, the others finish, and
the cut heals. The control passes `--rejoin-timeout 10`, which the release 3920f81 lacks.
"""

from harness.machines import NetworkMachines
from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

EXIT_TIMEOUT_SECONDS = 70


def check_exit(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), "1500", "0"]
    machines = NetworkMachines(scenario, 3)
    for node in range(3):
        machines.start_node(node, ["--rejoin-timeout", 10] if scenario.is_control else [], command)
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 30), "no checkpoint")
    machines.set_cut([2], [0, 1])
    require(poll_until(lambda: [machines.agents[node].poll() for node in (0, 1)] == [0, 0], 90), "no end of the run")
    machines.set_cut([2], [0, 1], False)
    status = machines.agents[2].poll(EXIT_TIMEOUT_SECONDS)
    return (
        status == 143,
        f"status 143 on node 2 within {EXIT_TIMEOUT_SECONDS} s",
        f"status {status}; {machines.read_status(2)['message'][:100]}",
    )


run_scenario(check_exit)
