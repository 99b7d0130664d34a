"""Bug: `reprise resize` onto a host with another version of an input file ends the healthy run on all hosts.

Promises: M1, M5, K19 (the differing node is to be refused).
Trigger: Under ssh, the added host has an outdated seed.txt on its own disk. In the control, the file is equal.
Cause: The added node gets a rank although its program cannot reach the checkpoint (src/cluster/coordinator.cpp:199,
follower.cpp:82). The error of that program then is the outcome of the run (src/cluster/coordinator.cpp:67).
"""

import os

from harness.machines import SshHosts
from harness.processes import wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict, select_outcome

HOST_NAMES = ["wave1", "wave2", "wave3"]


def check_resize(scenario: Scenario) -> Verdict:
    gate_path = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path)
    model = scenario.build_program("gated_model.cpp", "-DBUILD_NUMBER=1")
    gate_path.touch()
    expected_lines, _ = scenario.run_reference([model], {"seed.txt": "7\n"})
    gate_path.unlink()
    scenario.enter_directory("case")
    hosts = SshHosts(scenario, HOST_NAMES)
    for name, disk in hosts.disks.items():
        (disk / "seed.txt").write_text("6\n" if name == "wave3" and not scenario.is_control else "7\n")
    options = ["--quiet", "--workers", 1, "--nodes", 2, "--checkpoint-interval", 0.5]
    launcher = hosts.start_launcher("wave1", HOST_NAMES, *options, "--", model)
    wait_until(lambda: read_status(hosts.disks["wave1"] / "run")["last_acknowledged_position"], "the first checkpoint")
    resize = hosts.start_on_host(
        "wave1", scenario.reprise, "resize", "--run-directory", "run", "--nodes", 3
    ).wait_for_exit(30)
    launcher.poll(5)
    gate_path.touch()
    status = launcher.wait_for_exit(20).status
    outcome = select_outcome(status == 0 and launcher.output.splitlines() == expected_lines, status == 1)
    return outcome, "status 0 and all lines", f"the status {resize.status} of resize, and {launcher.describe_result()}"


run_scenario(check_resize)
