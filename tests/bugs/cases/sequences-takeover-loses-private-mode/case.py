"""Bug: After a takeover, an output that the program has made private is readable by all users.

Trigger: On separate disks, `main` sets the mode 0600 on an output. Rank 0's machine is lost after the next checkpoint.
The control loses no machine.
"""

import os

from harness.network import Network
from harness.processes import require, wait_for_all, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MACHINE_COUNT = 4
DESTINATION = 2


def check_modes(scenario: Scenario) -> Verdict:
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    command = [scenario.build_program("model.cpp"), faults]
    network = Network(MACHINE_COUNT)
    modes = {}
    for location in ("coordinator", "local"):
        cluster = Cluster(scenario, MACHINE_COUNT, network=network)
        (faults / "reached").unlink(missing_ok=True)
        (faults / "gate").touch()
        cluster.start_nodes(["--checkpoint-interval", 1000, "--output-location", location], command)
        wait_until((faults / "reached").exists, "the gate")
        if not scenario.is_control:
            cluster.kill_node(0)
        (faults / "gate").unlink()
        require(cluster.wait_for_exit() == 0, cluster.read_error())
        if location == "local":
            options = ["--destination", DESTINATION]
            wait_for_all([scenario.start_process([*cluster.format_command(index, "collect"), *options])
                          for index in range(MACHINE_COUNT)])
        directory = cluster.get_working_directory(DESTINATION if location == "local" else cluster.find_coordinator())
        modes[location] = f"{(directory / 'result').stat().st_mode & 0o777:o}"
    return set(modes.values()) == {"600"}, "the mode 600", modes


run_scenario(check_modes)
